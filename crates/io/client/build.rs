//! Generates the routing and backup services from their definitions.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let files = ["tallydb/v1/routing.proto", "tallydb/v1/backups.proto"];
    files.iter().for_each(|file| println!("cargo::rerun-if-changed=../../../proto/{file}"));
    let descriptors = protox::compile(files, ["../../../proto"])?;
    Ok(tonic_prost_build::configure().bytes(".").compile_fds(descriptors)?)
}
