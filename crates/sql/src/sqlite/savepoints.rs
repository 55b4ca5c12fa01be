//! Has `ROLLBACK TO` undo an id or a note that came after its savepoint. SQLite has no hook for it.

use std::rc::Rc;

use super::naming::Naming;
use crate::ids::Id;

/// What a statement does to a savepoint, in the authorizer's words, and that one's name.
pub struct Change {
    pub action: String,
    pub name: String,
}

/// An open savepoint, and what the transaction had then.
pub struct Savepoint {
    name: Box<str>,
    had_id: bool,
    note: Option<Rc<str>>,
}

/// An id that `ROLLBACK TO` has undone. While that savepoint is open, a write counts as another try
/// at the same work, and so brings the id back.
pub struct Undone {
    pub id: Id,
    /// The savepoint's index.
    at: usize,
}

impl Naming {
    /// Gives the open transaction a note from before its start, so before all of its savepoints.
    pub fn inherit_note(&self, note: &Rc<str>) {
        self.note.borrow_mut().get_or_insert_with(|| note.clone());
        for savepoint in self.savepoints.borrow_mut().iter_mut() {
            savepoint.note.get_or_insert_with(|| note.clone());
        }
    }
}

impl Change {
    /// Its statement has succeeded.
    pub fn apply(&self, naming: &Naming) {
        let open = &mut *naming.savepoints.borrow_mut();
        if self.action == "BEGIN" {
            let (had_id, note) = (naming.id.borrow().is_some(), naming.note.borrow().clone());
            return open.push(Savepoint { name: self.name.as_str().into(), had_id, note });
        }
        let Some(at) = open.iter().rposition(|it| it.name.eq_ignore_ascii_case(&self.name)) else {
            return;
        };
        let undone = &mut *naming.undone.borrow_mut();
        if self.action == "RELEASE" {
            undone.take_if(|undone| at <= undone.at);
            return open.truncate(at);
        }
        open.truncate(at + 1);
        naming.note.replace(open[at].note.clone());
        let at_most = undone.as_ref().map_or(at, |undone| undone.at.min(at));
        if !open[at].had_id {
            let id = naming.id.take().or_else(|| Some(undone.take()?.id));
            *undone = id.map(|id| Undone { id, at: at_most });
        }
    }
}
