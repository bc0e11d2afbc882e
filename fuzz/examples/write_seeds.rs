//! Writes each target's seeds to `corpus/TARGET` in the current directory.

use std::fs;

fn main() -> std::io::Result<()> {
    for (name, seeds) in blindrelay_fuzz::create_all_seeds() {
        fs::create_dir_all(format!("corpus/{name}"))?;
        for (index, seed) in seeds.iter().enumerate() {
            fs::write(format!("corpus/{name}/seed-{index}"), seed)?;
        }
    }
    Ok(())
}
