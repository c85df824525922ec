//! The documents must not point at what is not there, nor leave out of a list what is. Journals
//! tell of the past, so only their links are checked.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// Every file of the project's own, with its text if it has any.
fn files(dir: &Path) -> Vec<(PathBuf, String)> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let is_built = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_string_lossy();
        name.starts_with('.') || name == "target" || name == "node_modules"
    };
    let visit = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => vec![(path.clone(), fs::read_to_string(path).unwrap_or_default())],
    };
    paths.filter(|path| !is_built(path)).flat_map(visit).collect()
}

fn project() -> Vec<(PathBuf, String)> {
    files(Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).unwrap())
}

fn is_kind(path: &Path, kinds: &[&str]) -> bool {
    path.extension().is_some_and(|extension| kinds.iter().any(|kind| extension == *kind))
}

/// What links to a heading call it.
fn anchor(heading: &str) -> String {
    let kept = |c: &char| c.is_alphanumeric() || " -_".contains(*c);
    String::from_iter(heading.chars().filter(kept)).trim().to_lowercase().replace(' ', "-")
}

#[test]
fn every_link_leads_somewhere() {
    let mut broken = Vec::new();
    for (path, text) in project().iter().filter(|(path, _)| is_kind(path, &["md"])) {
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, place) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let there = fs::read_to_string(&target).unwrap_or_default();
            let has_place = there.lines().any(|it| it.starts_with('#') && anchor(it) == place);
            if !target.exists() || !(place.is_empty() || has_place) {
                broken.push(format!("{}: {link}", path.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_source_file_and_test_that_is_named_exists() {
    let (project, mut missing) = (project(), Vec::new());
    let is_history = |path: &Path| path.ancestors().take(3).any(|it| it.ends_with("journal"));
    let is_current = |path: &Path| is_kind(path, &["md"]) && !is_history(path);
    for (path, text) in project.iter().filter(|(path, _)| is_current(path)) {
        let quoted = text.lines().flat_map(|line| line.split('`').skip(1).step_by(2));
        for name in quoted.filter(|name| !name.contains(' ')) {
            let is_test = name.matches('_').count() >= 4
                && !name.starts_with("tallydb_")
                && !name.contains(char::is_uppercase);
            let exists = if is_kind(name.as_ref(), &["rs", "sh", "go", "py"])
                || name.contains("/src")
                || name.starts_with("crates/")
            {
                project.iter().any(|(file, _)| file.ancestors().any(|it| it.ends_with(name)))
            } else {
                !is_test || project.iter().any(|(_, code)| code.contains(&format!("fn {name}(")))
            };
            missing.extend((!exists).then(|| format!("{}: {name}", path.display())));
        }
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn the_feeds_guide_names_every_field_of_a_change() {
    let guide = include_str!("../../../../docs/developers/change-feed.md");
    let messages = include_str!("../../../../proto/tallydb/v1/changes.proto");
    let (change, _) = messages.split_once("message Change {").unwrap().1.split_once("\n}").unwrap();
    let names = change.lines().filter_map(|line| line.split_once(" = ")?.0.rsplit(' ').next());
    let (named, missing): (Vec<_>, Vec<_>) =
        names.partition(|it| guide.contains(&format!("`{it}`")));
    assert!(missing.is_empty() && named.contains(&"legs"), "{missing:?}");
}

#[test]
fn the_reference_names_every_setting() {
    let reference = include_str!("../../../../docs/reference/settings.md");
    let config = include_str!("../../../io/server/src/config.rs");
    let flags =
        config.lines().filter(|line| line.contains("#[arg(long") && !line.contains("hide ="));
    let names = flags.filter_map(|line| line.split_once("\"TALLYDB_")?.1.split('"').next());
    let (named, missing): (Vec<_>, Vec<_>) =
        names.map(str::to_lowercase).partition(|it| reference.contains(&format!("`{it}`")));
    assert!(missing.is_empty() && named.contains(&"seeds".into()), "{missing:?}");
}
