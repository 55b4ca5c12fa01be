//! A consumer in formats 1 to 5. From format 2 on, each has the fields of the one before, and more.

use std::collections::BTreeSet;

use fencepost_bucket::envelope::{Decoder, Encoder};
use fencepost_core::{Gap, Result};
use fencepost_wire::encoding::Added;

use super::{CheckedCursors, Cursors, Record};
use crate::cell::Stamped;
use crate::lineage::CopyId;
use crate::workers::Workers;

const KIND_1: [u8; 4] = *b"FPCO";
const KIND_2: [u8; 4] = *b"FPCW";
const KIND_3: [u8; 4] = *b"FPCG";
const KIND_4: [u8; 4] = *b"FPCN";
pub const KINDS: [[u8; 4]; 4] = [KIND_1, KIND_2, KIND_3, KIND_4];

type Format2 = (u64, CheckedCursors, bool, Workers);
type Format3 = (Format2, Vec<Gap>);
type Format4 = (Format3, Option<String>);
type Format5 = (Format4, BTreeSet<String>, Option<CopyId>);

fn from_1((removals, cursors): (u64, Cursors)) -> Record {
    let cursors = cursors.into_iter().map(|(volume, lsn)| (volume, lsn.into())).collect();
    Record { removals, cursors, ..Record::default() }
}

fn from_2((removals, cursors, has_begun, workers): Format2) -> Record {
    Record { removals, cursors, has_begun, workers, ..Record::default() }
}

fn from_3((older, gaps): Format3) -> Record {
    Record { gaps, ..from_2(older) }
}

fn from_4((older, writer): Format4) -> Record {
    Record { writer, ..from_3(older) }
}

fn from_5((older, prefixes, confirmed): Format5) -> Record {
    Record { prefixes, confirmed, ..from_4(older) }
}

pub fn decode(from: Decoder<'_>) -> Result<Stamped<Record>> {
    match from.kind {
        KIND_1 => Ok(from.take::<Stamped<_>>()?.map(from_1)),
        KIND_2 => Ok(from.take::<Stamped<_>>()?.map(from_2)),
        KIND_3 => Ok(from.take::<Stamped<_>>()?.map(from_3)),
        KIND_4 => Ok(from.take::<Stamped<_>>()?.map(from_4)),
        _ => {
            let (stamped, Added(snapshots)): (Stamped<_>, _) = from.take()?;
            Ok(stamped.map(|older| Record { snapshots, ..from_5(older) }))
        }
    }
}

/// Writes format 5.
pub fn encode(Stamped { value: it, stamp }: &Stamped<Record>, to: &mut Encoder) {
    to.put(&(it.removals, &it.cursors, it.has_begun, &it.workers, &it.gaps, &it.writer));
    to.put(&(&it.prefixes, it.confirmed, stamp, Added(&it.snapshots)));
}
