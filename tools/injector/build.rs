//! Compiles the library that is preloaded into servers under test, to be embedded in this crate.

use std::path::PathBuf;

const SOURCE: &str = "src/shim.c";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = PathBuf::from(std::env::var("OUT_DIR")?).join("shim.so");
    let mut compile = cc::Build::new().opt_level(2).pic(true).try_get_compiler()?.to_command();
    compile.args(["-shared", "-pthread", SOURCE, "-ldl", "-o"]).arg(library);
    if compile.status()?.success() {
        Ok(())
    } else {
        Err(format!("cannot compile {SOURCE}").into())
    }
}
