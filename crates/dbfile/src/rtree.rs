//! How an R-tree stores its nodes.

use crate::words::{folded, is, list, quoted, token_list};

/// If a `CREATE VIRTUAL TABLE` makes an R-tree, a statement that zeroes what lies behind each node's
/// cells. A deleted row's cell can stay there.
pub fn clear_unused(name: &str, sql: &str) -> Option<String> {
    let words = token_list(sql);
    let using = words.iter().position(|word| is(word, "USING"))?;
    let columns = list(words.get(using + 3..).unwrap_or_default());
    let coordinates = match &*folded(words.get(using + 1)?) {
        "geopoly" => 4,
        "rtree" | "rtree_i32" => {
            columns[1..].iter().filter(|it| it.first().is_some_and(|word| *word != "+")).count()
        }
        _ => return None,
    };
    // The fourth byte counts the cells, of which there are at most 51.
    let bytes = String::from_iter((1..=u8::MAX).map(|byte| format!("{byte:02x}")));
    let used = format!("(4 + {} * instr(x'{bytes}', substr(data, 4, 1)))", 8 + 4 * coordinates);
    let cleared =
        format!("unhex(hex(substr(data, 1, {used})) || hex(zeroblob(length(data) - {used})))");
    let nodes = quoted(&format!("{name}_node"));
    Some(format!(
        "UPDATE main.{nodes} SET data = {cleared} WHERE substr(data, 3, 1) = x'00' AND data != {cleared}"
    ))
}
