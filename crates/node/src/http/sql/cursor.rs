//! Hrana's cursors: a batch whose answer comes as lines. None is sent before all are durable.

use fencepost_sql::hrana::{
    BatchStreamReq, CursorEntry, CursorReqBody, CursorRespBody, PipelineReqBody, StepBeginEntry,
    StepEndEntry, StepErrorEntry, StmtResult, StreamRequest, StreamResponse, StreamResult,
};

pub fn as_pipeline(CursorReqBody { baton, batch }: CursorReqBody) -> PipelineReqBody {
    PipelineReqBody { baton, requests: vec![StreamRequest::Batch(BatchStreamReq { batch })] }
}

/// The answer to such a pipeline.
pub fn lines(baton: Option<String>, mut results: Vec<StreamResult>) -> serde_json::Result<Vec<u8>> {
    let mut lines = serde_json::to_vec(&CursorRespBody { baton, base_url: None })?;
    lines.push(b'\n');
    let mut add = |entry| serde_json::to_writer(&mut lines, &entry).map(|()| lines.push(b'\n'));
    let Some(StreamResult::Ok { response: StreamResponse::Batch(batch) }) = results.pop() else {
        unreachable!("a batch on an open stream fails only with its whole request")
    };
    let steps = batch.result.step_results.into_iter().zip(batch.result.step_errors);
    for (step, (result, error)) in (0..).zip(steps) {
        if let Some(StmtResult { cols, rows, affected_row_count, last_insert_rowid, .. }) = result {
            add(CursorEntry::StepBegin(StepBeginEntry { step, cols }))?;
            rows.into_iter().try_for_each(|row| add(CursorEntry::Row { row }))?;
            add(CursorEntry::StepEnd(StepEndEntry { affected_row_count, last_insert_rowid }))?;
        }
        error
            .map_or(Ok(()), |error| add(CursorEntry::StepError(StepErrorEntry { step, error })))?;
    }
    Ok(lines)
}
