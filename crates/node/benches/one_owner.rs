//! A prototype of the cached path as one loop for each node: no futures, locks, timers or HTTP/2.
//!
//! It has the traffic of `fencepost bench --scale 0.12 --nodes 2`, the real sequencer, the real
//! messages and loopback sockets. It leaves out turns, bounds, metrics, the store's HTTP and
//! compaction, so what it measures is a floor for such a design.

use std::collections::VecDeque;
use std::io::{Read, Write as _};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{sync::Arc, thread};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use fencepost_core::{Commit, Head, Lsn, PAGE_BYTES, Shard, Tenure, Timestamp, VolumeName};
use fencepost_proto::{self as proto, answer, call, finish};
use fencepost_sequencer::{Answer, LinkId, Question, Reply, Request, Sequencer};
use prost::Message;
use rand::random_range;
use rustc_hash::FxHashMap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TICK: Duration = Duration::from_micros(500);
const WARMUP: Duration = Duration::from_secs(16);
const END: Duration = Duration::from_secs(30);
const VOLUMES: usize = 1680;
const HOT: usize = 6;
/// For each of the two nodes.
const RATE: f64 = 3600.0;

fn name(volume: usize) -> String {
    format!("bench-149270901141509-store-{volume}")
}

fn size(volume: usize) -> u32 {
    if volume < HOT { 4096 } else { 128 }
}

struct Socket {
    stream: TcpStream,
    input: BytesMut,
    output: Vec<u8>,
    scratch: Vec<u8>,
}

impl Socket {
    fn pair() -> [Self; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        [near, listener.accept().unwrap().0].map(|stream| {
            stream.set_nodelay(true).and(stream.set_nonblocking(true)).unwrap();
            Self { stream, input: BytesMut::new(), output: Vec::new(), scratch: vec![0; 1 << 20] }
        })
    }

    fn receive(&mut self) -> Vec<Bytes> {
        let read = self.stream.read(&mut self.scratch).unwrap_or(0);
        self.input.extend_from_slice(&self.scratch[..read]);
        let mut frames = Vec::new();
        while let Some(length) = self.input.first_chunk().map(|l| u32::from_le_bytes(*l) as usize)
            && self.input.len() >= 4 + length
        {
            self.input.advance(4);
            frames.push(self.input.split_to(length).freeze());
        }
        frames
    }

    fn queue(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.output.len();
        self.output.put_u32_le(0);
        encode(&mut self.output);
        let length = (self.output.len() - start - 4) as u32;
        self.output[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    fn flush(&mut self) {
        if !self.output.is_empty() {
            let written = self.stream.write(&self.output).unwrap_or(0);
            self.output.drain(..written);
        }
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
enum Peer {
    Request(Request),
    Reply(Reply),
}

struct Replica {
    head: Head,
    pages: Vec<BytesMut>,
    window: Vec<(Arc<Commit>, Vec<u8>)>,
    subscribers: u64,
}

struct Machine {
    index: usize,
    sequencer: Sequencer,
    replicas: FxHashMap<VolumeName, Replica>,
    peer: Socket,
    answers: proto::Answers,
    events: proto::FeedBatch,
    saved: u32,
}

impl Machine {
    fn ask(&mut self, volume: &VolumeName, request: Request) {
        match volume.shard().index() % 2 == self.index {
            true => self.sequencer.handle(LinkId(0), request),
            false => self.tell(&Peer::Request(request)),
        }
    }

    fn tell(&mut self, message: &Peer) {
        self.peer.queue(|out| *out = postcard::to_extend(message, std::mem::take(out)).unwrap());
    }

    fn call(&mut self, proto::Call { number, kind }: proto::Call) {
        match kind.unwrap() {
            call::Kind::Begin(begin) => {
                let replica = &self.replicas[begin.volume.as_str()];
                let page = |page: &u32| Bytes::copy_from_slice(&replica.pages[*page as usize]);
                let (base, pages) = (replica.head.lsn.0, begin.pages.iter().map(page).collect());
                let attempt = proto::Attempt { base, pages, ..Default::default() };
                let kind = Some(answer::Kind::Attempt(attempt));
                self.answers.answers.push(proto::Answer { number, kind });
            }
            call::Kind::Finish(proto::Finish {
                kind: Some(finish::Kind::Commit(commit)), ..
            }) => {
                let proposal = commit.into_proposal(|| unreachable!()).unwrap().checked().unwrap();
                let (volume, proposal) = (proposal.volume.clone(), proposal.into());
                let question = Question::Commit { proposal, only_copy: true, place: None };
                self.ask(&volume, Request::Ask(number, question));
            }
            _ => unreachable!(),
        }
    }

    fn reply(&mut self, reply: Reply) {
        match reply {
            Reply::Answer(number, answer) => {
                self.saved += u32::from(matches!(answer, Ok(Answer::Saved(_))));
                let kind = Some(answer::Kind::Commit(proto::CommitReply { lsn: 1 }));
                self.answers.answers.push(proto::Answer { number, kind });
            }
            Reply::Commit(volume, commit) => {
                let replica = self.replicas.get_mut(&volume).unwrap();
                assert!(commit.follows(&replica.head));
                let mut undo = Vec::with_capacity(commit.changes.weight_bytes());
                for write in commit.changes.inline() {
                    let page = &mut replica.pages[write.page as usize];
                    undo.extend_from_slice(&page[write.span()]);
                    write.apply(page);
                }
                let place = self.events.events.len() as u32;
                if replica.subscribers > 0 {
                    let writes = commit.changes.inline().iter().cloned().map(Into::into).collect();
                    let event = proto::Event { writes, ..proto::Event::bare(&volume, &commit) };
                    self.events.events.push(event.encode_to_vec().into());
                }
                let share =
                    |number| proto::FeedShare { number, events: vec![place], ..Default::default() };
                self.events.shares.extend((0..replica.subscribers).map(share));
                replica.head = commit.head;
                replica.window.push((commit, undo));
            }
            Reply::Following(volume, _, commits) => {
                commits.into_iter().for_each(|c| self.reply(Reply::Commit(volume.clone(), c)));
            }
            _ => {}
        }
    }
}

/// Gives the thread's CPU time and its commits after the warm-up.
fn node(index: usize, peer: Socket, mut session: Socket, mut feeds: Socket) -> (Duration, u32) {
    let (sequencer, replicas, answers, events) = Default::default();
    let mut machine = Machine { index, sequencer, replicas, peer, answers, events, saved: 0 };
    let head = |volume| Head { lsn: Lsn(1), page_count: size(volume), ..Head::default() };
    let all: Vec<(VolumeName, _)> =
        (0..VOLUMES).map(|volume| (name(volume).parse().unwrap(), head(volume))).collect();
    for shard in Shard::all().filter(|shard| shard.index() % 2 == index) {
        let heads = all.iter().filter(|(name, _)| name.shard() == shard).cloned().collect();
        machine.sequencer.carry(shard, Tenure { moves: 0, epoch: 1 }, Arc::default(), Ok(heads));
    }
    for (number, (volume, head)) in all.into_iter().enumerate() {
        let pages = (0..head.page_count).map(|_| BytesMut::from(&[1; PAGE_BYTES][..])).collect();
        let subscribers = if number < HOT { 10 } else { u64::from(number % 2 == index) };
        machine.ask(&volume, Request::Follow(volume.clone(), None));
        machine.replicas.insert(volume, Replica { head, pages, window: Vec::new(), subscribers });
    }
    let cpu = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    };
    let (began, mut puts, mut warm) = (Instant::now(), VecDeque::new(), None);
    let mut news_at = Duration::ZERO;
    while let Some(now) = Some(began.elapsed()).filter(|now| *now < END) {
        if now > WARMUP && warm.is_none() {
            (warm, machine.saved) = (Some(cpu()), 0);
        }
        machine.sequencer.set_time(now, Timestamp(1));
        for frame in session.receive() {
            proto::Calls::decode(frame).unwrap().calls.into_iter().for_each(|c| machine.call(c));
        }
        for frame in machine.peer.receive() {
            match postcard::from_bytes(&frame).unwrap() {
                Peer::Request(request) => machine.sequencer.handle(LinkId(1), request),
                Peer::Reply(reply) => machine.reply(reply),
            }
        }
        if let Some(put) = machine.sequencer.poll_put() {
            put.batches.iter().for_each(|batch| drop(batch.packed()));
            puts.push_back((now + Duration::from_millis(50), put.slot));
        }
        while let Some((_, slot)) = puts.pop_front_if(|(due, _)| *due <= now) {
            machine.sequencer.slot_stored(slot);
        }
        for (link, reply) in Vec::from_iter(machine.sequencer.poll_replies()) {
            if link == LinkId(0) { machine.reply(reply) } else { machine.tell(&Peer::Reply(reply)) }
        }
        if !machine.answers.answers.is_empty() {
            session.queue(|out| std::mem::take(&mut machine.answers).encode(out).unwrap());
        }
        if now >= news_at && !machine.events.shares.is_empty() {
            feeds.queue(|out| std::mem::take(&mut machine.events).encode(out).unwrap());
            news_at = now + Duration::from_millis(4);
        }
        [&mut session, &mut feeds, &mut machine.peer].into_iter().for_each(Socket::flush);
        thread::sleep((now + TICK).saturating_sub(began.elapsed()));
    }
    (cpu() - warm.unwrap(), machine.saved)
}

fn client(index: usize, mut session: Socket, mut feeds: Socket) {
    thread::sleep(Duration::from_secs(4));
    let (began, mut number, mut open) = (Instant::now(), 0, FxHashMap::default());
    while began.elapsed() < END {
        let mut calls = Vec::new();
        while (number as f64) < RATE * began.elapsed().as_secs_f64() {
            let volume = random_range(if number % 4 == 0 { 0..HOT } else { HOT..VOLUMES });
            let mut pages = Vec::from_iter(0..random_range(1..=8));
            pages.fill_with(|| random_range(0..size(volume)));
            pages.sort_unstable();
            pages.dedup();
            let begin = proto::Begin { volume: name(volume), pages, ..Default::default() };
            number += 1;
            open.insert(number, begin.clone());
            calls.push(proto::Call { number, kind: Some(call::Kind::Begin(begin)) });
        }
        let answers = session.receive().into_iter().map(|f| proto::Answers::decode(f).unwrap());
        for proto::Answer { number, kind } in answers.flat_map(|batch| batch.answers) {
            let Some(answer::Kind::Attempt(attempt)) = kind else { continue };
            let proto::Begin { volume, pages, .. } = open.remove(&number).unwrap();
            let write = |page: &u32| proto::Write {
                page: *page,
                offset: Some(random_range(0..3800)),
                data: Bytes::from_iter((0..136).map(|_| random_range(0..4u8))),
            };
            let commit = proto::CommitRequest {
                volume,
                id: format!("{index}-{number:020}"),
                base: attempt.base,
                writes: pages.iter().take(4).map(write).collect(),
                reads: Some(proto::Reads::from(&pages.into_iter().collect())),
                ..Default::default()
            };
            let finish =
                proto::Finish { kind: Some(finish::Kind::Commit(commit)), ..Default::default() };
            calls.push(proto::Call { number, kind: Some(call::Kind::Finish(finish)) });
        }
        if !calls.is_empty() {
            session.queue(|out| proto::Calls { calls }.encode(out).unwrap());
        }
        session.flush();
        feeds.receive();
        thread::sleep(TICK);
    }
}

fn main() {
    let start = |(index, peer)| {
        let ([session, far_session], [feeds, far_feeds]) = (Socket::pair(), Socket::pair());
        thread::spawn(move || client(index, far_session, far_feeds));
        thread::spawn(move || node(index, peer, session, feeds))
    };
    let nodes = Vec::from_iter(Socket::pair().into_iter().enumerate().map(start));
    let (cpu, saved): (Vec<_>, Vec<_>) = nodes.into_iter().map(|n| n.join().unwrap()).unzip();
    let saved: u32 = saved.iter().sum();
    let rate = f64::from(saved) / (END - WARMUP).as_secs_f64();
    println!("{rate:.0} commits a second, {:?} each", cpu.iter().sum::<Duration>() / saved);
}
