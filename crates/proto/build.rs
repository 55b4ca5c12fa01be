//! Generates the Rust side of the contract, with no need for `protoc`.

use protox::prost_reflect::prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["fencepost/v1/fencepost.proto"], ["proto"])?;
    let folder = std::path::PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(folder.join("descriptors.bin"), files.encode_to_vec())?;
    Ok(tonic_prost_build::configure().bytes(".").compile_fds(files)?)
}
