//! The engine's modules import only those below them.

use std::{fs, path::Path};

/// From the bottom up.
const LAYERS: &[&str] = &[
    "waiting",
    "ticks",
    "deadline",
    "cache",
    "disk",
    "config",
    "twins",
    "transport",
    "lateness",
    "env",
    "lanes",
    "links",
    "planning",
    "readers",
    "replicas",
    "reads",
    "pages",
    "feeds",
    "edge",
    "leases",
    "homes",
    "forks",
    "engine",
    "peers",
];

fn source(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(folder) => folder.map(|entry| source(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap(),
    }
}

#[test]
fn no_module_imports_one_above_it() {
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        if module == "lib" {
            continue;
        }
        let layer = LAYERS.iter().position(|it| *it == module).expect("each module has a layer");
        for import in source(&path).split("use crate::").skip(1) {
            let mut paths = import.split(';').next().unwrap().split(['{', ',', '}']);
            let is_above = |path: &&str| {
                let first = path.trim().split("::").next().unwrap();
                LAYERS[layer + 1..].contains(&first)
            };
            assert_eq!(paths.find(is_above), None, "in {module}");
        }
    }
}
