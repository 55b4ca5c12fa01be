//! Refuses the two requests of release 0.2's clients that would mislead a consumer of rows. No client
//! sends its version, so they are known by their shapes.

use fencepost_core::{Error, Lsn, Proposal, Resize, Result, Write, rows::Origin};
use fencepost_proto::FollowRequest;
use futures::{StreamExt, stream::BoxStream};

type Batches = BoxStream<'static, Result<Vec<Write>>>;

/// Such a client would drop the steps of a changed table as unknown fields. It knows no options either.
pub fn refuse_rows(request: &FollowRequest) -> Result<()> {
    let Some(rows) = &request.rows else { return Ok(()) };
    let has_option = rows.report_troubles || rows.interleave || rows.snapshot || rows.restate;
    if has_option || request.cursors.iter().any(|cursor| cursor.snapshot.is_some()) {
        return Ok(());
    }
    Err(refusal("follows rows", "set rows.report_troubles or rows.restate"))
}

/// Its import has no origin, and so would pass for sales. It always has a note, and every page whole.
pub fn refuse_import(proposal: &Proposal, writes: Batches) -> Batches {
    let Proposal { attributes, base, reads, resize, .. } = proposal;
    let is_blind = reads.is_none() && base.tip.is_none() && matches!(resize, Resize::To(_));
    // It has no checksum for a volume that does not exist, which the extension of 0.4 has.
    let is_newer = base.lsn == Lsn::EMPTY && base.checksum.is_some();
    if !is_blind || is_newer || attributes.has_origin() || attributes.note().is_empty() {
        return writes;
    }
    let says_import = attributes.note() == Origin::IMPORT_NOTE;
    let starts_database = |write: &Write| {
        write.page == 0 && write.is_whole() && write.data.starts_with(b"SQLite format 3\0")
    };
    let check =
        move |batch: Vec<Write>| match says_import || batch.first().is_some_and(starts_database) {
            true => Err(refusal("imports", "give the commit an origin, or reads")),
            false => Ok(batch),
        };
    writes.map(move |batch| batch.and_then(check)).boxed()
}

fn refusal(what: &str, remedy: &str) -> Error {
    Error::Invalid(format!(
        "this is how a client of Fencepost 0.2 {what}, which nodes no longer serve; upgrade the \
         client to 0.3 or later, or in a program of your own {remedy}"
    ))
}
