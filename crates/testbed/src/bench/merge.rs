//! The record file of one shard, and the merge of all shards' files into one report.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use blindrelay_proto::codec;
use serde::{Deserialize, Serialize};

use super::settings::Workload;
use super::trace::write_shard_trace;
use crate::record::Record;
use crate::report::{OutputArgs, Report};

/// The arguments of `bench merge`.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Examples:\n  blindrelay bench merge 0.record 1.record --report report.json")]
pub struct MergeArgs {
    /// The files that the shards wrote with --record
    #[arg(value_name = "RECORD", required = true)]
    pub records: Vec<PathBuf>,
    /// Judge the run without the shards whose record is missing, as after the loss of a machine
    #[arg(long)]
    pub allow_missing: bool,
    /// Write each client's waits and each machine's CPU time, for scripts/summarize-trace.py
    #[arg(long, value_name = "TRACE.jsonl")]
    pub trace: Option<PathBuf>,
    /// Where the report goes.
    #[command(flatten)]
    pub output: OutputArgs,
}

/// The format version of a [`ShardRecord`].
pub const SHARD_RECORD_VERSION: u8 = 5;

/// What the records of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunId {
    pub workload: Workload,
    pub shard_count: u32,
    pub server_host_count: Option<u32>,
    pub control_host_count: u32,
    pub start_at_s: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub struct ShardRecord {
    pub version: u8,
    pub run: RunId,
    pub shard_index: u32,
    pub record: Record,
}

impl ShardRecord {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, codec::encode(self)).with_context(|| format!("cannot write {path:?}"))
    }

    fn load(path: &Path) -> anyhow::Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        let shard = codec::decode(&bytes).ok().filter(|shard: &Self| shard.version == SHARD_RECORD_VERSION);
        shard.ok_or_else(|| anyhow!("{path:?} is truncated, or is not a shard record of this version"))
    }
}

/// Merges the records of `arguments` and judges the run.
pub fn merge_records(arguments: &MergeArgs) -> anyhow::Result<Report> {
    let (mut run, mut merged, mut shard_indices) = (None, Record::default(), BTreeSet::new());
    let create_file = |path: &Path| File::create(path).with_context(|| format!("cannot write {path:?}"));
    let mut trace_writer = arguments.trace.as_deref().map(create_file).transpose()?.map(BufWriter::new);
    for path in &arguments.records {
        let shard = ShardRecord::load(path)?;
        ensure!(
            *run.get_or_insert_with(|| shard.run.clone()) == shard.run,
            "{path:?} and {:?} differ in their scenario, options or start time",
            arguments.records[0]
        );
        ensure!(shard_indices.insert(shard.shard_index), "{path:?} repeats shard {}", shard.shard_index);
        if let Some(writer) = &mut trace_writer {
            write_shard_trace(writer, &shard.run.workload.parse_scenario()?, shard.shard_index, &shard.record)
                .and_then(|()| writer.flush())
                .context("cannot write the file of --trace")?;
        }
        merged.merge(shard.record);
    }
    let run = run.context("no record was given")?;
    let missing: Vec<_> = (0..run.shard_count).filter(|index| !shard_indices.contains(index)).collect();
    ensure!(
        missing.is_empty() || arguments.allow_missing,
        "the records of the shards {missing:?} are missing; --allow-missing judges the run without them"
    );
    merged.missing_shards = missing;
    Ok(Report::new(&run.workload.parse_scenario()?, &merged))
}
