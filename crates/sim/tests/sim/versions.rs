//! A node of a later release asks for a link.

use fencepost_core::Lane;
use fencepost_sim::script;
use fencepost_wire::Versions;
use fencepost_wire::encoding::{Added, decode, encode, split};
use fencepost_wire::peers::{FromLane, Hello, Opening, Path};
use futures::{SinkExt, StreamExt};

use crate::stage::*;

#[test]
fn a_grown_greeting_gets_a_link_only_if_its_two_ends_share_a_version() {
    script(three_nodes, async |clients| {
        let (sequencer, others) = open_shop(&clients).await;
        let network = clients.cluster.wires.network(&clients.cluster.process(others[0]));
        let [far, between] = [sequencer, others[1]].map(fencepost_sim::address);
        let first_word = async |versions, path| {
            let hello = Hello {
                versions,
                lane: Lane::FIRST,
                from: "later".into(),
                path,
                zone: Added("b".parse().unwrap()),
            };
            let opening = encode(&(Opening::Link(hello), Added("a later field")));
            let (address, opening) = match path {
                Path::Tunnel => (&between, encode(&Opening::Tunnel(far.clone(), opening))),
                _ => (&far, opening),
            };
            let mut connection = network.connect(address).await.unwrap();
            connection.sink.send(opening).await.unwrap();
            let frame = connection.stream.next().await?;
            Some(decode::<FromLane>(split(&frame).unwrap().0).unwrap())
        };
        let newest = Versions::SPOKEN.newest;
        for path in [Path::Direct, Path::Tunnel] {
            let word = first_word(Versions { oldest: newest, newest: newest + 1 }, path).await;
            assert!(
                matches!(word, Some(FromLane::Report(report)) if report.versions == Versions::SPOKEN)
            );
            // Not even a goodbye, after which the node would take the lane.
            let word = first_word(Versions { oldest: newest + 1, newest: newest + 2 }, path).await;
            assert!(word.is_none(), "{word:?}");
        }
    });
}
