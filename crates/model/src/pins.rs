//! A fork is sent twice, while retention passes its parent's state and gives up on its pin.
//!
//! Processes 0 and 1 send the fork, and either may stop for any time. Process 2 owns the parent's
//! shard, and process 3 makes an ordinary volume with the fork's name.

use crate::{Protocol, Rules, Steps};

const OWNER: usize = 2;

/// What keeps a fork's pages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A fork reads how far its parent may expire only once its pin is stored.
    ForkPinsFirst,
    /// A pass lists the pins only once it has raised that bound.
    PassExpiresFirst,
    /// A pin goes only once another commit has its LSN. Age proves nothing.
    FencesBeforeReleasing,
    /// The fence is a deletion, so it must conflict with any commit that came first.
    FenceNamesItsBase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Sending {
    has_pinned: bool,
    has_checked: bool,
}

/// The child's commit at the pin's LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Commit {
    Fork,
    Ordinary,
    Fence,
}

/// One state of a parent, and one LSN of a child.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Pins {
    sendings: [Sending; 2],
    child: Option<Commit>,
    is_child_deleted: bool,
    has_pin: bool,
    /// It may take effect at any time, and more than once.
    is_delete_sent: bool,
    is_fence_sent: bool,
    has_expired: bool,
    found_no_pin: bool,
    is_dropped: bool,
}

impl Pins {
    fn fork(&self, me: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let Sending { has_pinned, has_checked } = self.sendings[me];
        steps.add(me, "has its pin land", |next| {
            (next.has_pin, next.sendings[me].has_pinned) = (true, true);
        });
        if !self.has_expired && (has_pinned || rules.lack(Rule::ForkPinsFirst)) {
            steps.add(me, "finds the state kept", |next| next.sendings[me].has_checked = true);
        }
        if has_pinned && has_checked {
            steps.add(me, "commits", |next| _ = next.child.get_or_insert(Commit::Fork));
        }
    }

    fn retain(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        steps.add(OWNER, "lets the state expire", |next| next.has_expired = true);
        if !self.has_pin && (self.has_expired || rules.lack(Rule::PassExpiresFirst)) {
            steps.add(OWNER, "finds no pin", |next| next.found_no_pin = true);
        }
        if self.has_expired && self.found_no_pin {
            steps.add(OWNER, "drops the state", |next| next.is_dropped = true);
        }
        if self.has_pin && self.child.is_none() {
            steps.add(OWNER, "sends a fence", |next| next.is_fence_sent = true);
        }
        let is_needless = match self.child {
            Some(commit) => commit != Commit::Fork,
            None => rules.lack(Rule::FencesBeforeReleasing),
        };
        if self.has_pin && is_needless {
            steps.add(OWNER, "sends a delete", |next| next.is_delete_sent = true);
        }
    }
}

impl Protocol for Pins {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        vec![Self::default()]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        (0..2).for_each(|me| self.fork(me, rules, steps));
        self.retain(rules, steps);
        steps.add(3, "commits", |next| _ = next.child.get_or_insert(Commit::Ordinary));
        if self.is_fence_sent {
            steps.add(OWNER, "has its fence judged", |next| {
                next.is_child_deleted |= *next.child.get_or_insert(Commit::Fence) != Commit::Fence
                    && rules.lack(Rule::FenceNamesItsBase);
            });
        }
        if self.is_delete_sent {
            steps.add(OWNER, "has a delete land", |next| next.has_pin = false);
        }
    }

    fn broken(&self) -> Option<&'static str> {
        if self.child == Some(Commit::Fork) && self.is_dropped {
            Some("a fork has its parent's state")
        } else {
            self.is_child_deleted.then_some("a fence deletes no volume")
        }
    }

    fn is_goal(&self) -> bool {
        self.sendings[0].has_checked && self.child == Some(Commit::Fence) && self.is_dropped
    }
}
