//! What a model has to state, and how `stateright` explores it.

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model, Property};

const PROMISES: &str = "every promise holds";
const GOAL: &str = "the goal is reached";
const THREADS: usize = 4;

/// The state of a small world, and the steps that it can take.
pub trait Protocol: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    /// A rule that safety rests on.
    type Rule: Copy + Debug + PartialEq + Send + Sync + 'static;

    /// The states from which exploration starts.
    fn starts() -> Vec<Self>;

    /// Adds every step that is possible now.
    fn steps(&self, rules: Rules<Self::Rule>, steps: &mut Steps<Self>);

    /// Turns a state into the one that stands for all which differ only in the names of like parts.
    fn canonicalize(&mut self) {}

    /// The promise that this state breaks, if any.
    fn broken(&self) -> Option<&'static str>;

    /// A state deep in the protocol. A model that cannot reach it is safe only by being stuck.
    fn is_goal(&self) -> bool;
}

/// All of a model's rules, but for at most one.
#[derive(Clone, Copy)]
pub struct Rules<R>(Option<R>);

impl<R: PartialEq> Rules<R> {
    /// Whether the processes follow `rule`.
    pub fn keep(self, rule: R) -> bool {
        self.0 != Some(rule)
    }

    /// Whether `rule` is the one left out.
    pub fn lack(self, rule: R) -> bool {
        self.0 == Some(rule)
    }
}

/// The steps out of one state.
pub struct Steps<P> {
    from: P,
    found: Vec<Step<P>>,
}

#[derive(Clone, Debug, PartialEq)]
struct Step<P> {
    who: usize,
    what: &'static str,
    to: P,
}

impl<P: Protocol> Steps<P> {
    /// Adds a step of process `who`.
    pub fn add(&mut self, who: usize, what: &'static str, change: impl FnOnce(&mut P)) {
        let mut to = self.from.clone();
        change(&mut to);
        to.canonicalize();
        if to != self.from {
            self.found.push(Step { who, what, to });
        }
    }
}

/// What an exploration found.
#[derive(Debug)]
pub struct Verdict {
    /// Distinct states visited.
    pub states: usize,
    /// Whether some run reached [`Protocol::is_goal`].
    pub reached_goal: bool,
    /// The steps of a run that breaks a promise, and that promise.
    pub counterexample: Option<String>,
}

struct Checked<P: Protocol>(Rules<P::Rule>);

impl<P: Protocol> Model for Checked<P> {
    type State = P;
    type Action = Step<P>;

    fn init_states(&self) -> Vec<P> {
        P::starts()
    }

    fn actions(&self, state: &P, actions: &mut Vec<Step<P>>) {
        let mut steps = Steps { from: state.clone(), found: Vec::new() };
        state.steps(self.0, &mut steps);
        actions.append(&mut steps.found);
    }

    fn next_state(&self, _: &P, step: Step<P>) -> Option<P> {
        Some(step.to)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |_, state: &P| state.broken().is_none()),
            Property::sometimes(GOAL, |_, state: &P| state.is_goal()),
        ]
    }
}

/// Visits every state of a model, breadth first, or stops at the first broken promise.
pub fn explore<P: Protocol>(without: Option<P::Rule>) -> Verdict {
    let checker = Checked::<P>(Rules(without)).checker().threads(THREADS);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let counterexample = checker.discovery(PROMISES).map(|path| {
        let promise = path.last_state().broken().unwrap_or_default();
        let steps = path.into_actions().into_iter();
        let story: String = steps.map(|step| format!("  {} {}\n", step.who, step.what)).collect();
        format!("{story}  broken: {promise}")
    });
    Verdict {
        states: checker.unique_state_count(),
        reached_goal: checker.discovery(GOAL).is_some(),
        counterexample,
    }
}
