//! What a node reports of its release and its settings, so that `status` can compare nodes.

use std::collections::BTreeMap;

use tally_types::Setup;

use super::Config;

/// The settings that must be the same on every node, besides `regions`.
const SHARED: [&str; 4] = ["epsilon_limit", "retention", "archive", "policy"];

/// This program's version and commit. The commit is known if `make` built the program.
pub fn release() -> String {
    let commit = option_env!("TALLYDB_COMMIT").filter(|it| !it.is_empty());
    format!("{}{}", env!("CARGO_PKG_VERSION"), commit.map_or(String::new(), |it| format!("+{it}")))
}

impl Config {
    pub(super) fn setup(&self) -> Setup {
        let mut all = toml::Table::try_from(self).expect("settings are plain data");
        let archive_after = self.archive.as_ref().map(|_| "archive_after");
        let mut settings = BTreeMap::new();
        for name in SHARED.into_iter().chain(archive_after) {
            match all.remove(name) {
                Some(toml::Value::Table(table)) => settings.extend(
                    table.iter().map(|(key, it)| (format!("{name}.{key}"), it.to_string())),
                ),
                Some(value) => _ = settings.insert(name.to_owned(), value.to_string()),
                None => {}
            }
        }
        Setup { release: release(), regions: self.regions.clone().unwrap_or_default().0, settings }
    }
}
