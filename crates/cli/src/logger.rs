//! Writes the `tracing` events that `RUST_LOG` selects to standard error.

use anyhow::Result;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::failure::failure;
use crate::output::Output;
use crate::standard_error::LogWriter;

const FILTER_VARIABLE: &str = "RUST_LOG";
/// The prefix of this project's targets. The events of libraries are not checked for secrets, so they are never written.
const TARGET_PREFIX: &str = "blindrelay";

/// Installs the logger. `default_level` applies if `RUST_LOG` is unset or empty.
pub fn install_logger(output: Output, default_level: LevelFilter) -> Result<()> {
    let directives = std::env::var_os(FILTER_VARIABLE).unwrap_or_default();
    let filter = parse_filter(&directives.to_string_lossy())?;
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(|| LogWriter)
        .with_target(filter.is_some())
        .log_internal_errors(false);
    let layer = if output.is_json { layer.json().flatten_event(true).boxed() } else { layer.boxed() };
    tracing_subscriber::registry()
        .with(layer)
        .with(tracing_subscriber::filter::filter_fn(|metadata| metadata.target().starts_with(TARGET_PREFIX)))
        .with(filter.unwrap_or_else(|| Targets::new().with_default(default_level)))
        .init();
    Ok(())
}

/// Returns `None` if `text` has no directive.
fn parse_filter(text: &str) -> Result<Option<Targets>> {
    let directives: Vec<_> = text.split(',').map(str::trim).filter(|directive| !directive.is_empty()).collect();
    (!directives.is_empty()).then(|| directives.join(",").parse()).transpose().map_err(|cause| {
        failure!(InvalidInput, "{FILTER_VARIABLE}={text:?} is not a list of LEVEL or TARGET=LEVEL: {cause}")
    })
}
