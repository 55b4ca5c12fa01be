//! What the client of an open transaction may still do after a refusal.

/// It travels in the baton, so it holds whichever node the client asks next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BatonState {
    /// Its next request goes to the transaction's holder.
    Live,
    /// It can only roll back. A `COMMIT` would save the transaction without the refused request.
    Spent,
    /// The same, and the transaction may have been saved.
    InDoubt,
}

impl BatonState {
    /// The state after a refusal. `is_ended` says that the transaction can no longer commit.
    #[must_use]
    pub fn after_refusal(self, is_unknown: bool, is_ended: bool) -> Self {
        match self {
            _ if is_unknown => Self::InDoubt,
            Self::Live if !is_ended => Self::Spent,
            same => same,
        }
    }
}
