//! Sends each try of a call where [`Retries`] says, and runs its probes.

use std::{sync::Arc, time::Duration};

use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_proto::{HeadRequest, ReadRequest, call};
use tokio::time::Instant;

use crate::deadline::{Deadline, FREE_TRANSFERS_MAX};
use crate::node::{ANSWER_TIME_MAX, Node};
use crate::retries::{Probe, Retries, Tries, is_absent};
use crate::snapshot::checked_reply;
use crate::{ErrorKind, Head, Page, Result, VolumeName, error::Fault};

/// About three minutes for a restore or a diff of a whole volume, on top of the timeout.
const WAITS_FOR_WORK_MAX: u32 = 20;
/// Before a token's file is read again, after a refusal.
const TOKEN_PAUSE: Duration = Duration::from_millis(100);

/// A client's nodes, in order of preference.
pub struct Nodes {
    all: Vec<Node>,
    pub retries: Arc<Retries>,
    pub timeout: Duration,
    pub large_reads: crate::window::Window,
}

/// Where one try goes, and by when it must be answered.
#[derive(Clone, Copy)]
pub struct Try<'a> {
    pub index: usize,
    pub node: &'a Node,
    pub by: Instant,
}

impl Try<'_> {
    pub async fn session_call(self, call: call::Kind) -> Result<crate::session::Reply, Fault> {
        self.node.session(self.by).await?.call(call, self.by).await
    }
}

impl Nodes {
    pub fn new(all: Vec<Node>, timeout: Duration) -> Self {
        Self {
            retries: Retries::new(all.len()).into(),
            all,
            timeout,
            large_reads: Default::default(),
        }
    }

    /// The node for calls that name no volume.
    pub fn current(&self) -> &Node {
        &self.all[self.retries.node_for(None)]
    }

    /// For a call that begins now.
    pub fn deadline(&self) -> Deadline {
        Deadline::after(self.timeout)
    }

    pub fn tries(&self) -> Tries {
        Tries::new(self.deadline(), None)
    }

    pub fn tries_on(&self, volume: &VolumeName) -> Tries {
        Tries::new(self.deadline(), Some(volume))
    }

    /// Refuses a new transaction if the queue that it would join is full. In an outage it waits elsewhere.
    pub fn admit(&self, volume: &VolumeName, deadline: Deadline) -> Result<(), ErrorKind> {
        let session = self.retries.node_if_up(volume).and_then(|it| self.all[it].last_session());
        match session.is_some_and(|session| session.is_full(volume, deadline)) {
            true => Err(Fault::Shed.into_kind()),
            false => Ok(()),
        }
    }

    /// Tries a call that is safe to repeat, until it has a lasting answer or the time is up.
    pub async fn ask<'a, T, F>(self: &'a Arc<Self>, call: impl Fn(Try<'a>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        self.ask_within(self.tries(), call).await
    }

    /// [`Nodes::ask`], with these tries.
    pub async fn ask_within<'a, T, F>(
        self: &'a Arc<Self>,
        mut tries: Tries,
        call: impl Fn(Try<'a>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        loop {
            let this = self.next_reachable(&tries).await;
            match call(this).await {
                Ok(answer) => {
                    self.retries.answered();
                    return Ok(answer);
                }
                Err(fault) => Box::pin(self.failed(&mut tries, this.index, fault)).await?,
            }
        }
    }

    /// The same for a large read. It may outlast its timeout while its bytes arrive, and a break
    /// must not then be its end.
    pub async fn read_large(
        self: &Arc<Self>,
        mut tries: Tries,
        request: ReadRequest,
    ) -> Result<(Head, Vec<Page>)> {
        let (link, mut free_tries) = (&self.large_reads.link, FREE_TRANSFERS_MAX);
        loop {
            let (this, before) = (self.next_reachable(&tries).await, link.busy_time());
            let reply = this.node.large_read(this.by, link, request.clone()).await;
            let fault = match reply.and_then(|reply| checked_reply(reply, request.pages.len())) {
                Ok(answer) => {
                    self.retries.answered();
                    return Ok(answer);
                }
                Err(fault) => fault,
            };
            let arrived_for = link.busy_time().saturating_sub(before);
            if free_tries > 0 && !arrived_for.is_zero() {
                self.retries.answered();
                (tries.deadline, free_tries) =
                    (tries.deadline.extended(arrived_for), free_tries - 1);
            }
            self.failed(&mut tries, this.index, fault).await?;
        }
    }

    pub fn next(&self, tries: &Tries) -> Try<'_> {
        self.try_at(self.retries.node_for(tries.volume.as_ref()), tries)
    }

    /// The same, past spares that are slow to connect.
    pub async fn next_reachable(self: &Arc<Self>, tries: &Tries) -> Try<'_> {
        let connect = |index: usize| self.all[index].session(tries.deadline.answer_by());
        let index = self.retries.reachable_node(tries, connect, |probe| self.start(probe)).await;
        self.try_at(index, tries)
    }

    fn try_at(&self, index: usize, tries: &Tries) -> Try<'_> {
        Try { index, node: &self.all[index], by: tries.deadline.answer_by() }
    }

    /// Waits until the next try is due, or returns the error if there is to be none.
    pub async fn failed(
        self: &Arc<Self>,
        tries: &mut Tries,
        index: usize,
        mut fault: Fault,
    ) -> Result<(), ErrorKind> {
        match (&mut fault, &tries.cause) {
            (Fault::Working(_), _) if tries.waits_for_work < WAITS_FOR_WORK_MAX => {
                tries.waits_for_work += 1;
                tries.deadline = tries.deadline.extended(REQUEST_TIME_MAX);
                return Ok(());
            }
            (Fault::Answered(ErrorKind::Unauthenticated(_)), _)
                if self.all[index].token().is_worth_a_try(&mut tries.refused_token)
                    && !tries.deadline.is_over() =>
            {
                tokio::time::sleep(TOKEN_PAUSE).await;
                return Ok(());
            }
            (Fault::Shed, _) => return Err(fault.into_kind()),
            (Fault::Queued, _) => return self.pause(tries, fault.into_kind()).await,
            (Fault::Answered(ErrorKind::Unavailable(cause)), _) => {
                tries.cause = Some(cause.clone())
            }
            // To gRPC, a balancer's own page in HTTP/1.1 shows no status. An upgrade gets to see it.
            (Fault::Blocked { why, .. }, _) => {
                match self.why_away(index, tries.volume.clone()).await {
                    Some(away) if is_absent(&away) => *why = away.to_string(),
                    Some(_) => {}
                    None => _ = tries.blocked.insert(index),
                }
            }
            // The deadline often cuts the last try short, and its silence would hide the cause.
            (Fault::Lost(why), Some(cause)) => *why += &format!("; the last answer was: {cause}"),
            _ => {}
        }
        let error = self.blame(index, tries.volume.as_ref(), fault);
        self.pause(tries, error).await
    }

    /// The first half of [`Nodes::failed`].
    pub fn blame(
        self: &Arc<Self>,
        index: usize,
        volume: Option<&VolumeName>,
        fault: Fault,
    ) -> ErrorKind {
        if let Fault::Answered(_) = fault {
            self.retries.answered();
        }
        let error = fault.into_kind();
        self.retries.failed(index, volume, &error).into_iter().for_each(|probe| self.start(probe));
        error
    }

    /// Its second half.
    pub async fn pause(&self, tries: &mut Tries, error: ErrorKind) -> Result<(), ErrorKind> {
        if tries.blocked.len() == self.all.len() {
            return Err(error);
        }
        self.retries.pause(tries, error, rand::random()).await
    }

    /// The probe ends with the client.
    fn start(self: &Arc<Self>, probe: Probe) {
        let (retries, nodes) = (self.retries.clone(), Arc::downgrade(self));
        let head = move |index, volume: VolumeName| {
            let nodes = nodes.upgrade();
            async move { Some(nodes?.head(index, volume).await) }
        };
        tokio::spawn(async move { retries.probe(probe, head).await });
    }

    async fn why_away(&self, index: usize, volume: Option<VolumeName>) -> Option<ErrorKind> {
        // A refusal shows as well that the node is there, so any name will do.
        let volume = volume.unwrap_or_else(|| "any".parse().expect("it is a name"));
        Box::pin(self.head(index, volume)).await.err().filter(ErrorKind::is_transient)
    }

    async fn head(&self, index: usize, volume: VolumeName) -> Result<(), ErrorKind> {
        let this = Try { index, node: &self.all[index], by: Instant::now() + ANSWER_TIME_MAX };
        let request = HeadRequest { volume: volume.to_string(), ..Default::default() };
        this.session_call(call::Kind::Head(request)).await.map(drop).map_err(Fault::into_kind)
    }
}
