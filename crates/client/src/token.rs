//! The token that a client shows, which may come from a file that changes.

use std::{fs::File, io::Read, path::Path, path::PathBuf, sync::Arc, time::Duration};

use hyper::http::HeaderValue;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{ErrorKind, Options, Result};

/// Many times any token, and an end to a file that is none.
const FILE_BYTES_MAX: u64 = 8 << 10;
/// A refusal may be of an earlier token, on a connection that is about to end. So a file's token
/// counts as refused only once that has gone on for this long.
const REFUSED_AFTER: Duration = Duration::from_secs(2);

/// The value of `Authorization` for each new request or connection.
#[derive(Clone)]
pub struct Token {
    file: Option<Arc<PathBuf>>,
    last: Arc<Mutex<Option<HeaderValue>>>,
}

/// What a file held when a call was refused, and since when that has been so.
pub(crate) type Refused = Option<(Option<HeaderValue>, Instant)>;

impl Token {
    /// It fails if there is a file, and no token in it.
    pub fn new(options: &Options) -> Result<Self> {
        let token = options.token.as_deref().map(str::trim).filter(|token| !token.is_empty());
        let last = match (token, &options.token_file) {
            (None, None) => Ok(None),
            (Some(token), None) => header(token).map(Some),
            (None, Some(path)) => read(path)
                .map(Some)
                .map_err(|why| format!("cannot read a token from {}: {why}", path.display())),
            (Some(_), Some(_)) => Err("give a token or a token's file, not both".into()),
        };
        let last = Arc::new(last.map_err(ErrorKind::Invalid)?.into());
        Ok(Self { file: options.token_file.clone().map(Arc::new), last })
    }

    /// While the file is missing or empty, as it is when being replaced, this gives its last token.
    pub fn header(&self) -> Option<HeaderValue> {
        let newest = self.file.as_ref().and_then(|path| read(path).ok());
        let mut last = self.last.lock();
        *last = newest.or(last.take());
        last.clone()
    }

    /// Whether a call whose token was refused may find a better one in the file.
    pub(crate) fn is_worth_a_try(&self, refused: &mut Refused) -> bool {
        let newest = self.header();
        refused.take_if(|(token, _)| *token != newest);
        let (_, since) = refused.get_or_insert((newest, Instant::now()));
        self.file.is_some() && since.elapsed() < REFUSED_AFTER
    }
}

fn read(path: &Path) -> Result<HeaderValue, String> {
    // A pipe gives its content once, and opening it again would wait for ever.
    let text = std::fs::metadata(path).and_then(|found| match found.is_file() {
        true => std::io::read_to_string(File::open(path)?.take(FILE_BYTES_MAX)),
        false => Err(std::io::Error::other("it is not a regular file")),
    });
    match text.map_err(|error| error.to_string())?.trim_start_matches('\u{feff}').trim() {
        "" => Err("it is empty".into()),
        token => header(token),
    }
}

fn header(token: &str) -> Result<HeaderValue, String> {
    let value = HeaderValue::try_from(format!("Bearer {token}")).ok().filter(|_| token.is_ascii());
    let mut value = value.ok_or("a token is one line of ASCII")?;
    value.set_sensitive(true);
    Ok(value)
}
