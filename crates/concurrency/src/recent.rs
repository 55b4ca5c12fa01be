//! A map by hash, as of statements, which forgets those that are no longer used.

use rustc_hash::FxHashMap;

/// The hash of a statement's text without its values.
pub type Shape = u64;

const SHAPES_MAX: usize = 1024;

/// With half of `MAX` shapes, those that have not been changed since the last such time are forgotten.
#[derive(Default)]
pub struct Recent<T, const MAX: usize = SHAPES_MAX> {
    newer: FxHashMap<Shape, T>,
    older: FxHashMap<Shape, T>,
}

impl<T: Default, const MAX: usize> Recent<T, MAX> {
    pub fn get(&self, shape: Shape) -> Option<&T> {
        self.newer.get(&shape).or_else(|| self.older.get(&shape))
    }

    /// It counts as a use.
    pub fn touch(&mut self, shape: Shape) -> Option<&mut T> {
        self.get(shape).is_some().then(|| self.entry(shape))
    }

    pub fn entry(&mut self, shape: Shape) -> &mut T {
        let older = self.older.remove(&shape);
        if self.newer.len() >= MAX / 2 && !self.newer.contains_key(&shape) {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.entry(shape).or_insert_with(|| older.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_that_never_come_again_push_out_none_in_use() {
        let mut recent = Recent::<u32>::default();
        for shape in 1..10_000 {
            *recent.entry(shape) += 1;
            *recent.entry(0) += 1;
        }
        assert_eq!(recent.get(0), Some(&9999));
        assert!(recent.newer.len() + recent.older.len() <= SHAPES_MAX);
    }
}
