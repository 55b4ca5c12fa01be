//! Decides what becomes of one proposal.

use std::collections::BTreeSet;

use fencepost_core::{Lsn, Proposal, Tenure};

use crate::{scan::Scan, volume::Volume};

pub(crate) enum Verdict {
    /// Nothing stands in its way.
    Clear,
    /// An earlier copy was accepted at this LSN.
    Duplicate(Lsn),
    /// Its id is taken by the commit at this LSN.
    IdReused(Lsn),
    /// No copy of it is in the history, and none will be accepted once the history is durable up
    /// to `cause`.
    Conflict { cause: Lsn, identical: Option<Lsn> },
    /// It names an LSN or a tenure that this sequencer has not reached. Either that is a mistake,
    /// or this sequencer is deposed and its successor may have saved a copy.
    Ahead,
    /// Commits that are only in segments must be scanned first.
    NeedsHistory(Scan),
}

/// Whether the transaction saw commits of its own turn that had no LSN yet.
pub(crate) fn is_chained(proposal: &Proposal) -> bool {
    proposal.base.tip.is_some_and(|tip| tip.position > 0)
}

/// Judges a proposal against the volume's commits up to `upto`, or only against the `suspects` among them.
pub(crate) fn judge(
    volume: &Volume,
    tenure: Tenure,
    proposal: &Proposal,
    mut scan: Scan,
    upto: Lsn,
    suspects: Option<BTreeSet<Lsn>>,
) -> Verdict {
    let seen = match proposal.base.tip {
        None if proposal.base.lsn > volume.durable => return Verdict::Ahead,
        Some(tip) if tip.tenure > tenure => return Verdict::Ahead,
        None => Some(&[][..]),
        Some(tip) if tip.tenure != tenure || proposal.base.lsn > upto => None,
        Some(tip) if tip.position == 0 => Some(&[][..]),
        Some(tip) => {
            volume.turns.chain(tip.turn).and_then(|chain| chain.get(..tip.position as usize))
        }
    };
    if let Some((named, state)) =
        proposal.base.checksum.zip(volume.recent.state_at(proposal.base.lsn))
    {
        scan.base_differs = named != state.checksum;
    }
    if !scan.is_settled(proposal) {
        if scan.through < volume.recent.start() {
            return Verdict::NeedsHistory(scan);
        }
        let (recent, seen) = (&volume.recent, seen.unwrap_or_default());
        match suspects {
            Some(suspects) => {
                scan.look_at(proposal, recent, suspects.range(..=upto).copied(), seen)
            }
            None => scan.extend(proposal, recent.between(scan.through, upto), seen),
        }
    }
    // The id comes first: a commit that was saved is not in conflict with what followed it.
    let is_base_lost = seen.is_none()
        || scan.base_differs
        || proposal.base.lsn < volume.erased
        || volume.refuses(proposal);
    match (scan.twin, is_base_lost.then_some(Lsn::EMPTY).or(scan.conflict)) {
        (Some((lsn, true)), _) => Verdict::Duplicate(lsn),
        (Some((lsn, false)), _) => Verdict::IdReused(lsn),
        (None, Some(cause)) => {
            let cause = cause.max(scan.identical.unwrap_or_default());
            Verdict::Conflict { cause, identical: scan.identical }
        }
        (None, None) => Verdict::Clear,
    }
}

/// Checks a verdict of [`Verdict::Clear`] by the bare rule, on the latest commits: none has the
/// proposal's id and content, and no more conflict with it than it has built on.
pub(crate) fn has_no_rival(volume: &Volume, proposal: &Proposal) -> bool {
    const CHECKED_COMMITS_MAX: usize = 32;
    let later = volume.recent.between(proposal.base.lsn, volume.tip().lsn);
    let (mut later, footprint) = (later.rev().take(CHECKED_COMMITS_MAX), proposal.footprint());
    let rivals = later.clone().filter(|commit| proposal.conflicts_with(&footprint, commit));
    rivals.count() <= proposal.base.tip.map_or(0, |tip| tip.position as usize)
        && !later.any(|commit| commit.id == proposal.id && commit.digest == proposal.digest())
}
