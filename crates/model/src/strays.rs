//! A shard's owner deletes what its own tenure has stored and nothing names, while a node uploads a
//! commit and a merge writes a segment.
//!
//! Process 0 owns the shard, process 1 uploads, and process 2 takes the shard over. The owner may give
//! up on an upload at any moment, as no time shows that its node is dead.

use crate::{Protocol, Rules, Steps};

const UPLOAD: usize = 0;
const SEGMENT: usize = 1;

/// What the safety of sweeping a running tenure rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The sequencer refuses a commit whose upload it has fenced.
    RefusesFencedUploads,
    /// A later tenure knows of no fence, so it refuses every earlier upload.
    UploadServesOneTenure,
    /// An upload is not fenced once its commit is accepted, though no segment names it yet.
    SparesAcceptedUploads,
    /// A segment is spared while the job that may have written it runs.
    WaitsForJobs,
    /// And until the manifest with that job's edit is stored.
    WaitsForTheManifest,
    /// The history that decides is one from after the fence.
    ComparesAfterFencing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unwritten,
    Written,
    /// Its commit is in the log, or its edit in the compactor's memory.
    Accepted,
    Named,
    GivenUp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Object {
    stage: Stage,
    exists: bool,
    /// A sweep has found that nothing named it.
    is_suspect: bool,
    is_fenced: bool,
    /// The delete may take effect at any time.
    is_delete_sent: bool,
}

/// An upload and a segment of the first tenure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Strays {
    objects: [Object; 2],
    is_taken_over: bool,
}

impl Strays {
    fn write(&self, which: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let Object { stage, is_fenced, .. } = self.objects[which];
        let may_accept = match self.is_taken_over {
            _ if which == SEGMENT => !self.is_taken_over,
            true => rules.lack(Rule::UploadServesOneTenure),
            false => !is_fenced || rules.lack(Rule::RefusesFencedUploads),
        };
        let writer = usize::from(which == UPLOAD);
        let mut step = |who, what, stage, lands| {
            steps.add(who, what, |next| {
                next.objects[which].stage = stage;
                next.objects[which].exists |= lands;
            });
        };
        match stage {
            Stage::Unwritten => step(writer, "stores an object", Stage::Written, true),
            Stage::Written => {
                step(writer, "gives it up", Stage::GivenUp, false);
                if may_accept {
                    step(0, "accepts it", Stage::Accepted, false);
                }
            }
            Stage::Accepted => step(0, "stores a manifest that names it", Stage::Named, false),
            Stage::GivenUp => step(writer, "has a put land late", Stage::GivenUp, true),
            Stage::Named => {}
        }
    }

    fn sweep(&self, which: usize, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        let Object { stage, exists, is_suspect, is_fenced, .. } = self.objects[which];
        if exists && stage != Stage::Named {
            steps.add(0, "finds it unnamed", |next| next.objects[which].is_suspect = true);
        }
        let is_spared = match (which, stage) {
            (UPLOAD, Stage::Accepted) => rules.keep(Rule::SparesAcceptedUploads),
            (SEGMENT, Stage::Written) => rules.keep(Rule::WaitsForJobs),
            (SEGMENT, Stage::Accepted) => rules.keep(Rule::WaitsForTheManifest),
            _ => false,
        };
        if is_suspect && !is_spared {
            steps.add(0, "fences it", |next| next.objects[which].is_fenced = true);
        }
        if is_fenced && (stage != Stage::Named || rules.lack(Rule::ComparesAfterFencing)) {
            steps.add(0, "sends a delete", |next| next.objects[which].is_delete_sent = true);
        }
    }
}

impl Protocol for Strays {
    type Rule = Rule;

    fn starts() -> Vec<Self> {
        vec![Self::default()]
    }

    fn steps(&self, rules: Rules<Rule>, steps: &mut Steps<Self>) {
        steps.add(2, "takes over", |next| next.is_taken_over = true);
        for which in [UPLOAD, SEGMENT] {
            self.write(which, rules, steps);
            self.sweep(which, rules, steps);
            if self.objects[which].is_delete_sent {
                steps.add(0, "has a delete land", |next| next.objects[which].exists = false);
            }
        }
    }

    fn broken(&self) -> Option<&'static str> {
        let is_lost =
            |it: &Object| matches!(it.stage, Stage::Accepted | Stage::Named) && !it.exists;
        self.objects.iter().any(is_lost).then_some("what a history needs exists")
    }

    fn is_goal(&self) -> bool {
        self.objects.iter().all(|it| it.stage == Stage::GivenUp && !it.exists)
    }
}
