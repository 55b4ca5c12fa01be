//! Keeps a thread or a process on some of the machine's cores.

use std::{io, str::FromStr};

/// The most cores that Linux can name in one set.
const CORES_MAX: usize = 1024;

/// A list such as `0-3,8`, as `taskset` takes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(Vec<usize>);

impl FromStr for Cores {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |text: &str| text.trim().parse().ok().filter(|core| *core < CORES_MAX);
        let range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(number(first)?..=number(last)?).filter(|range| !range.is_empty())
        };
        let ranges = text.split(',').map(range).collect::<Option<Vec<_>>>();
        let ranges = ranges.ok_or("give the numbers of cores, such as 0-3,8")?;
        Ok(Self(ranges.into_iter().flatten().collect()))
    }
}

impl Cores {
    /// Moves the calling thread there, with the threads and programs that it starts later.
    /// It allocates nothing.
    #[cfg(target_os = "linux")]
    pub fn enter(&self) -> io::Result<()> {
        let mut set = rustix::thread::CpuSet::new();
        self.0.iter().for_each(|core| set.set(*core));
        Ok(rustix::thread::sched_setaffinity(None, &set)?)
    }

    /// Only Linux can do this.
    #[cfg(not(target_os = "linux"))]
    pub fn enter(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_has_numbers_and_ranges() {
        assert_eq!("0-2, 8".parse(), Ok(Cores(vec![0, 1, 2, 8])));
        assert!(["", "3-1", "1,", "all", "0-5000"].iter().all(|it| it.parse::<Cores>().is_err()));
    }
}
