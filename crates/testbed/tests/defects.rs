//! Proves that each check can fail: the simulator must report the deliberate defects of `defects.toml`.
//!
//! The defects exist only in a copy of the source below `target/`, which is built once. An environment variable of
//! that build selects one defect, or none for the control run.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use blindrelay_testbed::record::Check;
use rayon::prelude::*;
use serde::Deserialize;
use strum::IntoEnumIterator;

const SELECTOR_VARIABLE: &str = "BLINDRELAY_ACTIVE_DEFECT";
/// The promise that has no `violations` field.
const AVAILABILITY_PROMISE: &str = "P5";
/// What a build of the binary needs from the workspace.
const SOURCE_PATHS: [&str; 4] = ["Cargo.toml", "Cargo.lock", "crates", "experiments"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DefectTable {
    base_scenario: String,
    defect: BTreeMap<String, Defect>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Defect {
    #[serde(default)]
    violations: Vec<String>,
    /// For code that the simulator does not run: a package, and the name of its unit test that must fail.
    unit_test: Option<(String, String)>,
    file: PathBuf,
    original: String,
    defective: String,
    #[serde(default)]
    events: String,
}

fn load_table() -> DefectTable {
    toml::from_str(include_str!("defects.toml")).unwrap()
}

fn get_workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Returns the contents of the files that have defects, by path within the workspace.
fn apply_defects(table: &DefectTable) -> BTreeMap<PathBuf, String> {
    let mut files = BTreeMap::new();
    for (name, defect) in &table.defect {
        let read_source = || fs::read_to_string(get_workspace().join(&defect.file)).unwrap();
        let source = files.entry(defect.file.clone()).or_insert_with(read_source);
        assert_eq!(source.matches(&defect.original).count(), 1, "the original text of {name} must occur once");
        let condition = format!("std::env::var_os({SELECTOR_VARIABLE:?}).is_some_and(|name| name == {name:?})");
        *source = source.replace(&defect.original, &defect.defective.replace("IS_ACTIVE", &condition));
    }
    files
}

/// Writes `contents` to `path` unless it is already there, so that the next build is incremental.
fn update_file(path: &Path, contents: &[u8]) {
    if fs::read(path).ok().as_deref() != Some(contents) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
}

fn copy_source(path: &Path, destination: &Path, defective_files: &BTreeMap<PathBuf, String>) {
    let source = get_workspace().join(path);
    if let Some(contents) = defective_files.get(path) {
        update_file(&destination.join(path), contents.as_bytes());
    } else if source.is_dir() {
        // An earlier copy may have files that the source no longer has.
        for entry in fs::read_dir(destination.join(path)).into_iter().flatten().map(Result::unwrap) {
            if !source.join(entry.file_name()).exists() {
                fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path())).unwrap();
            }
        }
        for entry in fs::read_dir(source).unwrap() {
            copy_source(&path.join(entry.unwrap().file_name()), destination, defective_files);
        }
    } else {
        update_file(&destination.join(path), &fs::read(source).unwrap());
    }
}

/// Returns the `violations` fields that are not zero when `binary` simulates `scenario_path` with `active_defect`, and
/// [`AVAILABILITY_PROMISE`] if that is violated.
fn list_violations(binary: &Path, scenario_path: &Path, active_defect: &str) -> BTreeSet<String> {
    let report_path = scenario_path.with_extension("json");
    let mut command = Command::new(binary);
    command.env(SELECTOR_VARIABLE, active_defect).arg("sim").arg(scenario_path).arg("--report").arg(&report_path);
    let output = command.output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&fs::read(report_path).unwrap()).unwrap();
    let fields = report["violations"].as_object().unwrap().iter();
    let mut violations: BTreeSet<_> = fields.filter(|(_, count)| **count != 0).map(|(name, _)| name.clone()).collect();
    let mut promises = report["promises"].as_array().unwrap().iter();
    if promises.any(|promise| promise["name"] == AVAILABILITY_PROMISE && promise["status"] == "violated") {
        violations.insert(AVAILABILITY_PROMISE.to_owned());
    }
    assert!(violations.is_empty() || output.status.code() == Some(1), "{command:?} exited 0 despite {violations:?}");
    violations
}

/// Returns whether the unit test `name` of `package` passes in the workspace `directory` with `active_defect`.
fn run_unit_test(directory: &Path, (package, name): &(String, String), active_defect: &str) -> bool {
    let mut command = Command::new(env!("CARGO"));
    command.args(["test", "--offline", "--lib", "--target-dir", "target", "--package", package, name]);
    let output = command.env(SELECTOR_VARIABLE, active_defect).current_dir(directory).output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("running 1 test"), "{command:?}: {stdout}{}", String::from_utf8_lossy(&output.stderr));
    output.status.success()
}

#[test]
fn every_check_has_a_defect_that_applies_to_the_source() {
    let table = load_table();
    apply_defects(&table);
    let covered: BTreeSet<_> =
        table.defect.values().flat_map(|defect| &defect.violations).map(String::as_str).collect();
    assert_eq!(covered, Check::iter().map(<&str>::from).chain([AVAILABILITY_PROMISE]).collect());
}

#[test]
#[ignore = "builds a second copy of the workspace; .ci/run includes it"]
fn the_checker_catches_every_defect() {
    let (table, directory) = (load_table(), Path::new(env!("CARGO_TARGET_TMPDIR")).join("defects"));
    let defective_files = apply_defects(&table);
    SOURCE_PATHS.iter().for_each(|path| copy_source(Path::new(path), &directory, &defective_files));
    let mut build = Command::new(env!("CARGO"));
    build.args(["build", "--quiet", "--offline", "--package", "blindrelay", "--target-dir", "target"]);
    assert!(build.current_dir(&directory).status().unwrap().success(), "the defective copy does not build");

    let (binary, scenario_directory) = (directory.join("target/debug/blindrelay"), tempfile::tempdir().unwrap());
    let find_problem = |(name, defect): (&String, &Defect)| {
        if let Some(test) = &defect.unit_test {
            let [control, found] = ["", name].map(|active_defect| run_unit_test(&directory, test, active_defect));
            return (!control || found).then(|| format!("{name}: {test:?} passed: {found}, and without it: {control}"));
        }
        let scenario_path = scenario_directory.path().join(name).with_extension("toml");
        fs::write(&scenario_path, format!("{}{}", table.base_scenario, defect.events)).unwrap();
        let [control, found] = ["", name].map(|active_defect| list_violations(&binary, &scenario_path, active_defect));
        println!("{name}: {found:?}");
        let is_caught = control.is_empty() && defect.violations.iter().all(|field| found.contains(field));
        (!is_caught)
            .then(|| format!("{name}: expected {:?}, found {found:?}, and {control:?} without it", defect.violations))
    };
    let problems: Vec<_> = table.defect.par_iter().filter_map(find_problem).collect();
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}
