//! Keeps a generation from having a fork without its parent's state.
//!
//! Shards are read one after another, and a damaged one stays behind. So a fork can be ahead of its
//! parent, or its parent can have dropped a state that the fork has only since given up. The shard
//! that is ahead then goes back to its earlier entry, as the earlier entries all fit each other.

use std::collections::BTreeMap;

use fencepost_core::{Error, Result, Shard};
use fencepost_history::{History, Pin, Tail};
use futures::future::try_join_all;

use crate::generation::{Entry, Generation};
use crate::shard::Heads;

pub type Entries = BTreeMap<Shard, Entry>;

/// The shards that must go back, each with the reason. Others may have to after them.
pub async fn too_far_ahead(
    backup: &History,
    (entries, earlier): (&Entries, &Entries),
    heads: &mut BTreeMap<Shard, Heads>,
) -> Result<BTreeMap<Shard, Error>> {
    let forks = async |entry: &Entry| unless_damaged(backup.forks(&entry.history).await);
    let forks = try_join_all(Vec::from_iter(entries.values().map(forks))).await?;
    let has_moved = |shard: &Shard| {
        entries.get(shard).map(|it| &it.history) != earlier.get(shard).map(|it| &it.history)
    };
    let mut ahead = BTreeMap::new();
    for (Pin { parent, at, child, .. }, fork) in
        Vec::from_iter(forks.into_iter().flatten().flatten())
    {
        let mut suspects = vec![child.shard()];
        if let Some(Entry { history, as_of, .. }) = entries.get(&parent.shard()) {
            if !heads.contains_key(&parent.shard()) {
                let Some(all) = unless_damaged(backup.catalog(history).await)? else { continue };
                heads.extend([(parent.shard(), Heads::from_iter(all))]);
            }
            if heads[&parent.shard()].get(&parent).is_some_and(|head| head.lsn >= at) {
                // A shard from another round may be of another history, with the same LSNs.
                let has_state = match entries[&child.shard()].as_of == *as_of {
                    true => backup.keeps(history, &parent, at).await,
                    false => backup.has_parent(history, &Tail::default(), &fork).await,
                };
                if unless_damaged(has_state)? != Some(false) {
                    continue;
                }
                suspects.push(parent.shard());
            }
        }
        let why =
            format!("the fork {child} waits for LSN {at} of {parent}, which the backup lacks");
        ahead.extend(suspects.into_iter().rfind(has_moved).zip(Some(Error::Unavailable(why))));
    }
    Ok(ahead)
}

/// The damage of each fork whose parent had lost its state in the source already, as after a salvage.
/// No wait mends that, so it holds no shard back.
pub async fn orphans(backup: &History, entries: &Entries) -> Result<Vec<Error>> {
    let mut found = Vec::new();
    for entry in entries.values() {
        let forks = unless_damaged(backup.forks(&entry.history).await)?;
        for (pin, fork) in forks.unwrap_or_default() {
            let Pin { parent, at, child, .. } = &pin;
            if let Some(of_parent) = entries.get(&parent.shard())
                && let has = backup.has_parent(&of_parent.history, &Tail::default(), &fork).await
                && unless_damaged(has)? == Some(false)
            {
                let reason = format!(
                    "{parent} lacks the state at LSN {at} that its fork {child} rests on, so that \
                     fork cannot be read; delete it, and then erase it"
                );
                found.push(Error::damaged(pin.key(), reason));
            }
        }
    }
    Ok(found)
}

/// Fails if a fork's parent is of another history, as release 0.5 could store it.
pub async fn check_parents(backup: &History, generation: &Generation) -> Result<()> {
    for entry in generation.shards.values().filter(|_| !generation.is_complete) {
        for (Pin { parent, child, .. }, fork) in backup.forks(&entry.history).await? {
            let Entry { history, as_of, .. } = &generation.shards[&parent.shard()];
            if *as_of != entry.as_of && !backup.has_parent(history, &Tail::default(), &fork).await?
            {
                let reason = format!(
                    "it has the fork {child} with another history of {parent}; give an earlier --time"
                );
                return Err(Error::damaged(Generation::key(generation.number), reason));
            }
        }
    }
    Ok(())
}

/// An entry that cannot be recovered must not stand in the way of those that can.
pub fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    if let Err(Error::Damaged { .. }) = read { Ok(None) } else { read.map(Some) }
}
