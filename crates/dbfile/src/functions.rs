//! The functions that a node's SQLite has, as opposed to those that a program adds to its own.

use crate::words::{is, unquoted};

/// Their names, with spaces between. Those that no index can call, such as `random`, are left out.
pub const BUILT_IN: &str = "\
    abs acos acosh asin asinh atan atan2 atanh ceil ceiling char coalesce concat concat_ws cos \
    cosh date datetime degrees exp floor format glob hex if ifnull iif instr json json_array \
    json_array_insert json_array_length json_error_position json_extract json_insert json_object \
    json_patch json_pretty json_quote json_remove json_replace json_set json_type json_valid \
    jsonb jsonb_array jsonb_array_insert jsonb_extract jsonb_insert jsonb_object jsonb_patch \
    jsonb_remove jsonb_replace jsonb_set julianday length like likelihood likely ln log log10 \
    log2 lower ltrim max min mod nullif octet_length pi pow power printf quote radians replace \
    round rtrim sign sin sinh soundex sqrt strftime substr substring subtype tan tanh \
    time timediff trim trunc typeof unhex unicode unistr unistr_quote unixepoch unlikely upper \
    zeroblob";

/// Words that may stand before a parenthesis, and are no call.
const KEYWORDS: &str = "and between case cast else escape from in is not or then when where";
/// Operators that call a function which SQLite leaves to its program.
const OPERATORS: [&str; 1] = ["regexp"];

/// The first function in an expression that a node lacks.
pub(crate) fn first_unknown(words: &[&str]) -> Option<String> {
    let mut is_type = false;
    words.iter().zip(words.iter().skip(1)).find_map(|(word, next)| {
        is_type = is(word, "AS") || (is_type && *word != ")");
        let name = unquoted(word).to_ascii_lowercase();
        let is_call = *next == "(" && name.contains(char::is_alphabetic) && !is_type;
        let is_known = || BUILT_IN.split(' ').chain(KEYWORDS.split(' ')).any(|it| it == name);
        (OPERATORS.iter().any(|it| is(it, word)) || (is_call && !is_known())).then_some(name)
    })
}
