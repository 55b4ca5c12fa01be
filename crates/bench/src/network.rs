//! The bytes and packets on the nodes' TCP sockets, as `ss` lists them.
//!
//! Only the nodes' own sockets count, so traffic among the generator's parts does not. What a
//! socket carries between the last sample and its end is missed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::Report;
use crate::rig::Rig;

/// The counters of a socket, in the order of [`Flow`].
const COUNTERS: [&str; 4] = ["bytes_sent:", "bytes_received:", "segs_out:", "segs_in:"];

/// Bytes out, bytes in, packets out and packets in.
type Flow = [u64; 4];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// On connections that nodes made to nodes.
    peers: Flow,
    /// On their other connections.
    store: Flow,
    /// On those that they accepted, from clients and from peers.
    accepted: Flow,
    /// Each counter's highest sum at one node.
    busiest: Flow,
}

pub struct Network {
    /// The ports of the nodes that this part watches.
    watched: BTreeSet<u16>,
    /// The ports at which peers reach nodes.
    peers: BTreeSet<u16>,
    /// Each socket's counters at the last sample, by its two addresses.
    last: BTreeMap<String, Flow>,
    by_node: BTreeMap<u16, Flow>,
    traffic: Traffic,
}

struct Socket<'a> {
    is_listening: bool,
    ends: [&'a str; 2],
    ports: [u16; 2],
    pid: &'a str,
    /// The rest of its line. Most sockets are not the nodes', so it is parsed only for those.
    details: &'a str,
}

impl Network {
    /// One of several parts watches the node of its number. A lone one watches all.
    pub fn new(rig: &Rig) -> Result<Self> {
        let port = |url: &String| url::Url::parse(url).ok()?.port_or_known_default();
        let ports: Vec<_> = rig.urls.iter().filter_map(port).collect();
        let part = rig.options.part();
        let watched =
            if part.count > 1 { ports.get(part.index..=part.index) } else { Some(&*ports) };
        let watched = watched.context("--network needs a node for each part")?;
        let advertised = rig.cluster().into_iter().flat_map(|cluster| cluster.nodes());
        let advertised = advertised.map(|node| node.advertised().port());
        Ok(Self::watching(watched, ports.iter().copied().chain(advertised).collect()))
    }

    fn watching(ports: &[u16], peers: BTreeSet<u16>) -> Self {
        let (last, by_node, traffic) = Default::default();
        Self { watched: ports.iter().copied().collect(), peers, last, by_node, traffic }
    }

    pub async fn sample(&mut self) -> Result<()> {
        let listing = tokio::process::Command::new("ss").arg("-tanpiOH").output().await;
        let listing = listing.context("--network needs the program `ss`, from iproute2")?;
        self.add(&String::from_utf8_lossy(&listing.stdout))
    }

    /// Gives what was carried since the last call, up to the last sample.
    pub fn take(&mut self) -> Traffic {
        let busiest = std::mem::take(&mut self.by_node).into_values();
        let busiest = busiest.fold(Flow::default(), |most, flow| join(most, flow, u64::max));
        Traffic { busiest, ..std::mem::take(&mut self.traffic) }
    }

    fn add(&mut self, listing: &str) -> Result<()> {
        let sockets = listing.lines().filter_map(Socket::parse);
        let (listening, open): (Vec<_>, Vec<_>) = sockets.partition(|socket| socket.is_listening);
        let nodes = listening.iter().map(|socket| (socket.pid, socket.ports[0]));
        let nodes: BTreeMap<_, _> = nodes.filter(|(_, port)| self.watched.contains(port)).collect();
        ensure!(
            !nodes.is_empty(),
            "--network sees no node: run it on their machine, as their user"
        );
        let last = std::mem::take(&mut self.last);
        for Socket { ends, ports: [near, far], pid, details, .. } in open {
            let Some(&node) = nodes.get(pid) else { continue };
            let flow = flow(details);
            let before = last.get(&ends.join(" ")).copied().unwrap_or_default();
            let carried = join(flow, before, u64::saturating_sub);
            self.last.insert(ends.join(" "), flow);
            let kind = match (near == node, self.peers.contains(&far)) {
                (true, _) => &mut self.traffic.accepted,
                (false, true) => &mut self.traffic.peers,
                (false, false) => &mut self.traffic.store,
            };
            for sum in [kind, self.by_node.entry(node).or_default()] {
                *sum = join(*sum, carried, u64::saturating_add);
            }
        }
        Ok(())
    }
}

impl<'a> Socket<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let (head, details) = line.split_once("pid=")?;
        let mut words = head.split_ascii_whitespace();
        let (state, near, far) = (words.next()?, words.nth(2)?, words.next()?);
        let port = |end: &str| end.rsplit(':').next().and_then(|port| port.parse().ok());
        Some(Self {
            is_listening: state == "LISTEN",
            ends: [near, far],
            ports: [near, far].map(|end| port(end).unwrap_or(0)),
            pid: details.split(',').next()?,
            details,
        })
    }
}

fn flow(details: &str) -> Flow {
    let words = Vec::from_iter(details.split_ascii_whitespace());
    let count = |name| words.iter().find_map(|word| word.strip_prefix(name)?.parse().ok());
    COUNTERS.map(|name| count(name).unwrap_or(0))
}

impl Traffic {
    /// Adds what another part saw.
    pub fn absorb(&mut self, other: &Self) {
        self.peers = join(self.peers, other.peers, u64::saturating_add);
        self.store = join(self.store, other.store, u64::saturating_add);
        self.accepted = join(self.accepted, other.accepted, u64::saturating_add);
        self.busiest = join(self.busiest, other.busiest, u64::max);
    }

    pub fn report(&self, commits: f64, seconds: f64, report: &mut Report) {
        let both_ways = |[sent, received, out, came]: Flow| [sent + received, out + came];
        let [peers, store, accepted] = [self.peers, self.store, self.accepted].map(both_ways);
        // Each connection between two nodes is also among those that were accepted.
        let clients = join(accepted, peers, u64::saturating_sub);
        for (name, [bytes, packets]) in [("peer", peers), ("store", store), ("client", clients)] {
            report.figure(format!("{name}_bytes_per_commit"), bytes as f64 / commits);
            report.figure(format!("{name}_packets_per_commit"), packets as f64 / commits);
        }
        let [sent, received, out, came] = self.busiest.map(|count| count as f64 / seconds);
        report.figure("busiest_node_out_mb_per_s", sent / 1e6);
        report.figure("busiest_node_in_mb_per_s", received / 1e6);
        report.figure("busiest_node_out_packets_per_s", out);
        report.figure("busiest_node_in_packets_per_s", came);
    }
}

fn join<const N: usize>(ours: [u64; N], theirs: [u64; N], with: fn(u64, u64) -> u64) -> [u64; N] {
    std::array::from_fn(|counter| with(ours[counter], theirs[counter]))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 1 has dialled node 2 and the store, and a client has dialled node 2.
    fn listing(times: u64) -> String {
        let socket = |state, near, far, pid, sent: u64, received: u64| {
            let (sent, received) = (sent * times, received * times);
            format!(
                "{state} 0 0 [::1]:{near} [::1]:{far} users:((\"a b\",pid={pid},fd=9)) bbr \
                bytes_sent:{sent} bytes_received:{received} segs_out:{times} data_segs_in:7\n"
            )
        };
        [
            socket("LISTEN", 1, 0, 101, 0, 0),
            socket("LISTEN", 2, 0, 102, 0, 0),
            socket("ESTAB", 50, 2, 101, 10, 20),
            socket("ESTAB", 2, 50, 102, 20, 10),
            socket("ESTAB", 51, 9, 101, 300, 0),
            socket("ESTAB", 2, 52, 102, 4000, 0),
            socket("ESTAB", 52, 2, 103, 0, 4000),
        ]
        .concat()
    }

    #[test]
    fn each_byte_of_a_node_counts_once() {
        let mut network = Network::watching(&[1, 2], [1, 2].into());
        network.add(&listing(1)).unwrap();
        network.take();
        network.add(&listing(3)).unwrap();
        let mut report = Report::default();
        network.take().report(2.0, 1e-6, &mut report);
        let figures = serde_json::to_value(&report).unwrap();
        let bytes =
            ["peer", "store", "client"].map(|to| &figures[format!("{to}_bytes_per_commit")]);
        assert_eq!(bytes, [30.0, 300.0, 4000.0]);
        assert_eq!(figures["busiest_node_out_mb_per_s"], 8040.0);
    }
}
