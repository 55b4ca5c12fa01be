//! The memory that the caches of all of a node's volumes share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A limit, and how much of it is in use.
pub struct Budget {
    pub limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// The part of `used_bytes` that is patches to pages on disk.
    patch_bytes: AtomicUsize,
    /// The part that is the hashes of those pages.
    hash_bytes: AtomicUsize,
    /// The part that tells when pages last changed.
    age_bytes: AtomicUsize,
}

impl Budget {
    /// Patches to pages on disk should keep within one part in this many.
    const PATCH_SHARE: usize = 8;
    /// So should the ages of pages, which eviction does not free.
    const AGE_SHARE: usize = 16;
    /// The share past which no more pages go to disk. Eviction from memory does not free their hashes.
    const HASH_SHARE: f64 = 0.75;

    pub fn new(limit_bytes: usize) -> Arc<Self> {
        let (used_bytes, patch_bytes, hash_bytes, age_bytes) = Default::default();
        Arc::new(Self { limit_bytes, used_bytes, patch_bytes, hash_bytes, age_bytes })
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// The share that is in use.
    pub fn fill(&self) -> f64 {
        self.used_bytes() as f64 / self.limit_bytes.max(1) as f64
    }

    /// How much of their own share the patches take. It can pass 1.
    pub fn patch_fill(&self) -> f64 {
        (Self::PATCH_SHARE * self.patch_bytes.load(Relaxed)) as f64 / self.limit_bytes.max(1) as f64
    }

    /// The same for the ages.
    pub fn age_fill(&self) -> f64 {
        (Self::AGE_SHARE * self.age_bytes.load(Relaxed)) as f64 / self.limit_bytes.max(1) as f64
    }

    /// The same for the hashes.
    pub fn hash_fill(&self) -> f64 {
        self.hash_bytes.load(Relaxed) as f64 / Self::HASH_SHARE / self.limit_bytes.max(1) as f64
    }
}

/// One owner's part of a [`Budget`], which it gives back when dropped.
pub struct Charge {
    pub budget: Arc<Budget>,
    bytes: usize,
    patch_bytes: usize,
    hash_bytes: usize,
    age_bytes: usize,
}

impl Charge {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, bytes: 0, patch_bytes: 0, hash_bytes: 0, age_bytes: 0 }
    }

    /// Says what the owner holds now, and how much of that is patches.
    pub fn set(&mut self, bytes: usize, patch_bytes: usize) {
        change(&self.budget.used_bytes, &mut self.bytes, bytes);
        change(&self.budget.patch_bytes, &mut self.patch_bytes, patch_bytes);
    }

    /// The same for the owner of a volume's ages.
    pub fn set_ages(&mut self, bytes: usize) {
        change(&self.budget.age_bytes, &mut self.age_bytes, bytes);
        self.set(bytes, 0);
    }

    /// The same for the owner of a volume's pages on disk.
    pub fn set_stored(&mut self, hash_bytes: usize, patch_bytes: usize) {
        change(&self.budget.hash_bytes, &mut self.hash_bytes, hash_bytes);
        self.set(hash_bytes + patch_bytes, patch_bytes);
    }
}

fn change(total: &AtomicUsize, own: &mut usize, now: usize) {
    if now != *own {
        total.fetch_add(now.wrapping_sub(std::mem::replace(own, now)), Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_ages(0);
        self.set_stored(0, 0);
    }
}
