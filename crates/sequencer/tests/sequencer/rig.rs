//! A sequencer with one volume, whose store and clock the test moves.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::{
    Base, Changes, Error, Head, Lsn, PageNo, Proposal, Resize, Result, Tenure, Timestamp, Tip,
    VolumeName, Write,
};
use fencepost_sequencer::{
    Answer, LinkId, Question, Receipt, Reply, Request, Sequencer, TurnTerms,
};

pub const TENURE: Tenure = Tenure { moves: 0, epoch: 2 };
pub const LAPSE: Duration = Duration::from_millis(500);

pub struct Rig {
    pub sequencer: Sequencer,
    pub now: Duration,
    /// Whether the node's clock follows each request, and is the same as the sequencer's.
    pub tells_time: bool,
    asked: u64,
    answers: BTreeMap<u64, Result<Answer>>,
}

pub fn shop() -> VolumeName {
    "shop".parse().unwrap()
}

/// Reads and writes one page.
pub fn sale(id: &str, base: impl Into<Base>, page: PageNo) -> Proposal {
    Proposal {
        volume: shop(),
        id: id.parse().unwrap(),
        base: base.into(),
        reads: Some([page].into_iter().collect()),
        changes: Changes::of(vec![Write { page, offset: 0, data: vec![1].into() }]).unwrap(),
        resize: Resize::Fit,
        attributes: Default::default(),
    }
}

pub fn in_turn(lsn: u64, turn: u64, position: u32) -> Base {
    Base { tip: Some(Tip { tenure: TENURE, turn, position }), ..Lsn(lsn).into() }
}

impl Rig {
    /// The shop has ten pages, at LSN 1.
    pub fn new() -> Self {
        let mut rig = Self::compacted_at(Head::default());
        rig.commit(sale("opening", Lsn::EMPTY, 9));
        rig.store();
        rig
    }

    /// The shop is at `head`, and all its commits are in segments.
    pub fn compacted_at(head: Head) -> Self {
        let mut sequencer = Sequencer::default();
        sequencer.carry(shop().shard(), TENURE, Arc::default(), Ok(vec![(shop(), head)]));
        sequencer.link_opened(LinkId(1), Some("n1".into()));
        Self {
            sequencer,
            now: Duration::ZERO,
            tells_time: true,
            asked: 0,
            answers: BTreeMap::new(),
        }
    }

    pub fn wait(&mut self, time: Duration) {
        self.pass(time);
        self.sequencer.tick();
    }

    /// Lets time pass without a tick.
    pub fn pass(&mut self, time: Duration) {
        self.now += time;
        self.sequencer.set_time(self.now, Timestamp(1));
    }

    /// Reports that all replies have arrived.
    pub fn receive_all(&mut self) {
        self.request(Request::Received(Receipt { bytes: u64::MAX, held: Duration::ZERO }));
    }

    /// Lets a tick pass, in which a reply takes this long over the link.
    pub fn tick_with_delay(&mut self, delay_ms: u64) {
        self.pass(Duration::from_millis(100));
        let asked = self.ask(Question::Tenure(shop().shard()));
        self.answers([asked]);
        self.pass(Duration::from_millis(delay_ms));
        self.receive_all();
        self.sequencer.tick();
    }

    /// Starts the next put, and gives its slot.
    pub fn put(&mut self) -> u64 {
        self.wait(Duration::from_millis(20));
        self.sequencer.poll_put().expect("commits are waiting").slot
    }

    pub fn store(&mut self) {
        let slot = self.put();
        self.sequencer.slot_stored(slot);
    }

    pub fn request(&mut self, request: Request) {
        self.sequencer.handle(LinkId(1), request);
        if self.tells_time {
            self.sequencer.read_clock(LinkId(1), self.now, None);
        }
    }

    /// Gives the number by which to look up the answer.
    pub fn ask(&mut self, question: Question) -> u64 {
        self.asked += 1;
        self.request(Request::Ask(self.asked, question));
        self.asked
    }

    /// Sends a proposal for a final answer.
    pub fn commit(&mut self, proposal: Proposal) -> u64 {
        self.ask(Question::Commit {
            proposal: proposal.into(),
            only_copy: false,
            place: None,
            peek: None,
        })
    }

    /// Sends a proposal for the first time.
    pub fn attempt(&mut self, proposal: Proposal, place: Option<u32>) -> u64 {
        self.ask(Question::Commit { proposal: proposal.into(), only_copy: true, place, peek: None })
    }

    pub fn turn(&mut self, id: u64, pages: &[PageNo]) -> u64 {
        self.turn_to_run(Duration::ZERO, id, pages)
    }

    pub fn turn_to_run(&mut self, run: Duration, id: u64, pages: &[PageNo]) -> u64 {
        let terms = TurnTerms { id, lapse: LAPSE, run, excerpt: None };
        self.ask(Question::Turn(shop(), pages.iter().copied().collect(), terms))
    }

    /// What each of these questions has come to so far, in a word or two.
    pub fn answers<const N: usize>(&mut self, numbers: [u64; N]) -> [String; N] {
        for (_, reply) in self.sequencer.poll_replies() {
            if let Reply::Answer(number, answer) = reply {
                assert!(self.answers.insert(number, answer).is_none(), "answered twice");
            }
        }
        numbers.map(|number| match self.answers.get(&number) {
            None => "waits".into(),
            Some(Ok(Answer::Saved(lsn))) => format!("saved {lsn}"),
            Some(Ok(Answer::Head(head))) => format!("head {}", head.lsn),
            Some(Ok(Answer::Reserved(it))) if it.is_wanted => "wanted".into(),
            Some(Ok(Answer::Reserved(it))) => format!("reserved at {} of {}", it.durable, it.tip),
            Some(Ok(Answer::Turn(_))) => "turn".into(),
            Some(Ok(other)) => format!("{other:?}"),
            Some(Err(Error::Identical { lsn, .. })) => format!("identical to {lsn}"),
            Some(Err(error)) => error.code().into(),
        })
    }
}
