//! One machine, with a world that the test sets and a transcript of what it does.

use std::{cell::Cell, sync::Arc, time::Duration};

use fencepost_core::{
    Base, BuiltOn, Chainer, Changes, Commit, CommitId, Head, Lane, PageNo, Proposal, Resize,
    Result, Shard, Tenure, VolumeName, Write,
};
use fencepost_edge::*;
use fencepost_wire::peers::Path;
use fencepost_wire::requests::{Answer, Grant, Question, Request};

pub const PATIENCE: Duration = Duration::from_secs(8);
pub const RETRY: Option<Duration> = Some(Duration::from_secs(1));

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn shop() -> VolumeName {
    "shop".parse().unwrap()
}

/// The answer that grants a turn or a peek on an empty volume.
pub fn granted() -> Option<Result<Answer>> {
    let (head, tenure) = (Head::default(), Tenure::default());
    let grant =
        Grant { volume: shop(), tenure, head, tip: head, queued: Vec::new(), excerpt: None };
    Some(Ok(Answer::Turn(grant)))
}

/// The same while its first commit is on its way to the bucket.
pub fn granted_on_a_sale() -> Option<Result<Answer>> {
    let Some(Ok(Answer::Turn(grant))) = granted() else { unreachable!() };
    let commit = sale_on(grant.head.into(), 0).into_commit(&grant.head, grant.head.time);
    Some(Ok(Answer::Turn(Grant { tip: commit.head, queued: vec![commit.into()], ..grant })))
}

/// A commit on `view` that reads and writes one page.
pub fn sale(view: &View, page: PageNo) -> Arc<Proposal> {
    Arc::new(sale_on(view.base, page))
}

fn sale_on(base: Base, page: PageNo) -> Proposal {
    Proposal {
        volume: shop(),
        id: CommitId::from_random(page.into()),
        base,
        reads: Some([page].into_iter().collect()),
        changes: Changes::of(vec![Write { page, offset: 0, data: "sold".into() }]).unwrap(),
        resize: Resize::Fit,
        attributes: Default::default(),
    }
}

pub struct Node {
    pub link: Option<Link>,
    /// Where its next link leads.
    pub sequencer: SequencerId,
    pub is_late: bool,
    drawn: Cell<u64>,
}

impl Node {
    pub fn new() -> Self {
        let sequencer = SequencerId { lane: Lane::FIRST, epoch: 1 };
        let mut node = Self { link: None, sequencer, is_late: false, drawn: 0.into() };
        node.relink(Path::Direct);
        node
    }

    pub fn relink(&mut self, path: Path) {
        self.link =
            Some(Link { serial: self.random(), sequencer: self.sequencer, path, is_trusted: true });
    }
}

impl World for Node {
    fn link(&self, _: Shard) -> Option<Link> {
        self.link
    }

    fn hears_directly(&self, _: Shard) -> bool {
        self.link.is_some_and(|link| link.path == Path::Direct)
    }

    fn round_trip(&self, _: Shard) -> Option<Duration> {
        None
    }

    fn replica(&self, _: &VolumeName) -> Following {
        Following { head: Some(Head::default()), is_relayed: self.is_late, is_late: self.is_late }
    }

    fn has_state(&self, _: &VolumeName, state: Head) -> bool {
        state == Head::default()
    }

    fn random(&self) -> u64 {
        self.drawn.replace(self.drawn.get() + 1)
    }
}

/// Each method gives what the machine then says to the sequencer and to its clients.
pub struct Rig {
    pub edge: Edge,
    pub node: Node,
    /// What the node would keep to show to waiting clients.
    pub preview: Vec<Arc<Commit>>,
    /// Whose each transaction is.
    pub chainers: [Option<Chainer>; 4],
    now: Duration,
    /// The last view of each transaction.
    views: [Option<View>; 4],
    /// Those that are open, oldest first.
    questions: Vec<QuestionId>,
}

impl Rig {
    pub fn new() -> Self {
        let (edge, preview, chainers, now, views, questions) = Default::default();
        Self { edge, node: Node::new(), preview, chainers, now, views, questions }
    }

    pub fn call(&mut self, attempt: u64, call: Call) -> String {
        self.take(Input::Call { attempt: AttemptId(attempt), call, deadline: self.now + PATIENCE })
    }

    pub fn begin(&mut self, attempt: u64, start: Start) -> String {
        let chainer = self.chainers.get(attempt as usize).copied().flatten();
        self.call(attempt, Call::Begin(shop(), Head::default(), start, chainer))
    }

    pub fn sell(&mut self, attempt: u64, page: PageNo, ran_for: Duration) -> String {
        let proposal = sale(self.views[attempt as usize].as_ref().unwrap(), page);
        self.call(
            attempt,
            Call::Commit { proposal, retry: RETRY, ran_for, built_on: BuiltOn::default() },
        )
    }

    /// Sells the page with the attempt's number on top of the chain of these earlier ones.
    pub fn sell_on(&mut self, attempt: u64, earlier: &[PageNo], extends: bool) -> String {
        let mut view = self.views[attempt as usize].clone().unwrap();
        let (count, last) =
            (earlier.len() as u32, earlier.last().map(|it| sale(&view, *it).id.clone()));
        view.base.tip.as_mut().unwrap().position = count;
        let (proposal, built_on) =
            (sale(&view, attempt as PageNo), BuiltOn { count, last, extends });
        self.call(attempt, Call::Commit { proposal, retry: RETRY, ran_for: ms(1), built_on })
    }

    pub fn abandon(&mut self, attempt: u64) -> String {
        self.take(Input::Abandon(AttemptId(attempt)))
    }

    /// Answers the oldest open question.
    pub fn answer(&mut self, answer: Option<Result<Answer>>) -> String {
        let question = self.questions.remove(0);
        self.take(Input::Answered(question, answer))
    }

    /// Ends the oldest wait for a link.
    pub fn linked(&mut self, outcome: Result<()>) -> String {
        let question = self.questions.remove(0);
        self.take(Input::Linked(question, outcome))
    }

    pub fn pass(&mut self, time: Duration) -> String {
        let (end, mut said) = (self.now + time, Vec::new());
        while let Some(at) = self.edge.due_at().filter(|at| *at <= end) {
            self.now = at;
            said.extend(Some(self.take(Input::Tick)).filter(|words| !words.is_empty()));
        }
        self.now = end;
        said.join("; ")
    }

    fn take(&mut self, input: Input) -> String {
        self.edge.handle(self.now, &self.node, input);
        let outputs = Vec::from_iter(std::iter::from_fn(|| self.edge.poll()));
        Vec::from_iter(outputs.into_iter().filter_map(|output| self.describe(output))).join("; ")
    }

    fn describe(&mut self, output: Output) -> Option<String> {
        match output {
            Output::Ask(id, _) | Output::AwaitLink(id, _) => self.questions.push(id),
            Output::Forget(id) => self.questions.retain(|open| *open != id),
            Output::Preview(_, ref commits) => self.preview = commits.clone(),
            _ => {}
        }
        Some(match output {
            Output::Reply(AttemptId(id), Ok(Reply::Run(view))) => {
                let role = view.chain_role;
                match self.views[id as usize].insert(view).base.tip {
                    _ if let Some(role) = role => format!("{id} {role:?}").to_lowercase(),
                    Some(tip) => format!("{id} runs on the tip and {} more", tip.position),
                    None => format!("{id} runs"),
                }
            }
            Output::Reply(AttemptId(id), Ok(Reply::Saved(lsn))) => {
                format!("{id} is saved at {lsn}")
            }
            Output::Reply(AttemptId(id), Ok(Reply::Stale)) => format!("{id} is stale"),
            Output::Reply(AttemptId(id), Err(error)) => format!("{id} fails: {}", error.code()),
            Output::Ask(_, Question::Commit { only_copy: false, .. }) => "resend".into(),
            Output::Ask(_, Question::Commit { place: Some(place), .. }) => {
                format!("commit {place} of the turn")
            }
            Output::Ask(_, Question::Commit { peek: Some(_), .. }) => "commit or peek".into(),
            Output::Ask(_, Question::Commit { .. }) => "commit".into(),
            Output::Ask(_, Question::Turn(..)) => "ask for a turn".into(),
            Output::Send(_, Request::Widen(..)) => "widen".into(),
            Output::Send(_, Request::Renew(..)) => "renew".into(),
            Output::Send(_, Request::Release(..)) => "release".into(),
            Output::AwaitLink(..) => "await a link".into(),
            other @ (Output::Ask(..) | Output::Send(..)) => format!("{other:?}"),
            _ => return None,
        })
    }
}
