//! The rules of style that the compiler does not know.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

/// Words by which time, chance or the machine could get into a core crate unseen.
const AMBIENT: &[&str] = &[
    "Instant",
    "SystemTime",
    "rand::rng",
    "rand::random",
    "thread_rng",
    "OsRng",
    "SysRng",
    "RandomState",
    "HashMap",
    "HashSet",
    "std::thread",
    "thread::spawn",
    "thread::sleep",
    "tokio",
    "std::fs",
    "fs::File",
    "std::net",
    "std::env",
    "std::process",
    "println",
    "eprintln",
];

/// The folders under `crates/`, lowest first. A crate may depend on its own layer and those below.
const LAYERS: [&str; 4] = ["core", "io", "testing", "tallydb"];

/// The modules of the binary whose purpose is to run a lab. All the others serve operators.
const LAB_COMMANDS: [&str; 3] = ["demo", "lab", "show"];

const UNFINISHED: &[&str] = &["todo!", "unimplemented!", "dbg!", "TODO", "FIXME", "XXX"];
const MAX_LINES: usize = 700;
/// Small files can hide a large type. Give new work a type of its own, which borrows what it needs.
const MAX_METHODS: usize = 185;

fn crates() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// Every Rust file under `dir` but this one, with its text.
fn sources(dir: &Path) -> Vec<(PathBuf, String)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir).unwrap_or_else(|error| panic!("{}: {error}", dir.display())) {
        let path = entry.unwrap().path();
        if path.is_dir() {
            found.extend(sources(&path));
        } else if path.extension().is_some_and(|it| it == "rs") && !path.ends_with(file!()) {
            found.push((path.clone(), fs::read_to_string(path).unwrap()));
        }
    }
    found
}

fn has_word(line: &str, word: &str) -> bool {
    let in_name = |c: char| c.is_alphanumeric() || c == '_';
    line.match_indices(word).any(|(at, _)| {
        !line[..at].ends_with(in_name) && !line[at + word.len()..].starts_with(in_name)
    })
}

/// The identifiers in a line of Rust, without its comment and its string literals.
fn identifiers(line: &str) -> impl Iterator<Item = &str> {
    let code = line.split("//").next().unwrap_or_default();
    let outside_strings = code.split('"').step_by(2);
    outside_strings.flat_map(|part| part.split(|c: char| !c.is_alphanumeric() && c != '_'))
}

/// A line without whatever it has in angle brackets.
fn without_generics(line: &str) -> String {
    let (mut depth, mut kept) = (0, String::new());
    for c in line.replace("->", "").chars() {
        match c {
            '<' => depth += 1,
            '>' => depth -= 1,
            _ if depth == 0 => kept.push(c),
            _ => {}
        }
    }
    kept.trim().to_owned()
}

/// The index in [`LAYERS`] of the layer that holds `path`.
fn layer(path: &str) -> usize {
    let holds_path = |layer: &&str| Path::new(path).starts_with(crates().join(layer));
    LAYERS.iter().position(holds_path).unwrap_or_else(|| panic!("{path} is in no layer"))
}

#[track_caller]
fn assert_no_line(files: Vec<(PathBuf, String)>, offends: impl Fn(&str) -> bool) {
    let mut offences = String::new();
    for (path, text) in files {
        for (index, line) in text.lines().enumerate().filter(|(_, line)| offends(line)) {
            offences += &format!("\n{}:{}: {}", path.display(), index + 1, line.trim());
        }
    }
    assert!(offences.is_empty(), "{offences}");
}

#[test]
fn core_crates_take_time_and_chance_only_as_arguments() {
    let core = fs::read_dir(crates().join("core")).unwrap();
    let files = core.flat_map(|folder| sources(&folder.unwrap().path().join("src")));
    assert_no_line(files.collect(), |line| {
        let code = line.split("//").next().unwrap_or_default();
        // `tally_types::Map` and `Set` are defined with a fixed hasher.
        !code.contains("FixedState") && AMBIENT.iter().any(|word| has_word(code, word))
    });
}

/// Dev-dependencies are exempt: a crate's tests may use a harness from a higher layer.
#[test]
fn no_crate_depends_on_a_higher_layer() {
    let output = Command::new(env!("CARGO"))
        .args(["metadata", "--locked", "--no-deps", "--format-version", "1"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let mut offences = Vec::new();
    for package in metadata["packages"].as_array().unwrap() {
        let own_layer = layer(package["manifest_path"].as_str().unwrap());
        for dependency in package["dependencies"].as_array().unwrap() {
            // Only the workspace's own crates have a path.
            let Some(path) = dependency["path"].as_str() else { continue };
            if dependency["kind"] != "dev" && layer(path) > own_layer {
                offences.push(format!("{} depends on {}", package["name"], dependency["name"]));
            }
        }
    }
    assert!(offences.is_empty(), "{}", offences.join("\n"));
}

#[test]
fn operator_commands_do_not_use_the_lab() {
    let src = crates().join("tallydb/src");
    let mut files = sources(&src);
    files.retain(|(path, _)| {
        let module = path.with_extension("");
        !LAB_COMMANDS.iter().any(|command| module.starts_with(src.join(command)))
    });
    assert_no_line(files, |line| {
        identifiers(line).any(|name| name == "tally_lab" || name == "tally_chaos")
    });
}

#[test]
fn no_retired_name_comes_back() {
    let table = include_str!("retired-names.txt");
    let mut rules = BTreeMap::new();
    for row in table.lines().filter(|row| !row.is_empty() && !row.starts_with('#')) {
        let columns: Vec<_> = row.split_whitespace().collect();
        let [retired, successor, folders @ ..] = &columns[..] else { panic!("bad row: {row}") };
        let mut folders: Vec<_> = folders.iter().map(|folder| crates().join(folder)).collect();
        assert!(folders.iter().all(|folder| folder.is_dir()), "no such folder: {row}");
        if folders.is_empty() {
            folders.push(crates().to_owned());
        }
        rules.insert(retired.to_string(), (*successor, folders));
    }

    let mut offences = String::new();
    for (path, text) in sources(crates()) {
        for (index, line) in text.lines().enumerate() {
            for name in identifiers(line) {
                let words = name.split('_').map(|word| format!("*{word}*"));
                for pattern in words.chain([name.to_owned()]) {
                    if let Some((successor, folders)) = rules.get(&pattern)
                        && folders.iter().any(|folder| path.starts_with(folder))
                    {
                        let place = format!("{}:{}", path.display(), index + 1);
                        offences += &format!("\n{place}: {name}: write {successor} for {pattern}");
                    }
                }
            }
        }
    }
    assert!(offences.is_empty(), "{offences}");
}

/// A module with children is `name.rs` beside `name/`. The exception is what integration tests
/// share, since cargo would take `tests/common.rs` for a test of its own.
#[test]
fn no_module_is_a_mod_rs() {
    let mut paths: Vec<_> = sources(crates()).into_iter().map(|(path, _)| path).collect();
    paths.retain(|path| path.ends_with("mod.rs") && !path.ends_with("tests/common/mod.rs"));
    assert!(paths.is_empty(), "{paths:#?}");
}

/// Every other way to refuse needs a reason, and is counted on its way out.
#[test]
fn the_server_makes_no_refusal_that_goes_uncounted() {
    let mut files = sources(&crates().join("io/server/src"));
    files.retain(|(path, _)| !path.ends_with("api/problem.rs"));
    assert_no_line(files, |line| has_word(line, "Error::Overloaded"));
}

#[test]
fn nothing_is_left_unfinished() {
    assert_no_line(sources(crates()), |line| UNFINISHED.iter().any(|word| has_word(line, word)));
}

#[test]
fn no_file_is_too_long() {
    let lengths = sources(crates()).into_iter().map(|(path, text)| (path, text.lines().count()));
    let long: Vec<_> = lengths.filter(|(_, lines)| *lines > MAX_LINES).collect();
    assert!(long.is_empty(), "{long:#?}");
}

#[test]
fn no_type_has_too_many_methods() {
    let mut methods = BTreeMap::<_, usize>::new();
    for (path, text) in sources(crates()) {
        let Some(src) = path.ancestors().find(|folder| folder.ends_with("src")) else { continue };
        for block in text.split("\nimpl").skip(1) {
            let mut lines = block.lines().take_while(|line| *line != "}");
            let name = without_generics(lines.next().unwrap_or_default());
            let is_method = |line: &&str| identifiers(line).any(|word| word == "fn");
            *methods.entry((src.to_owned(), name)).or_default() += lines.filter(is_method).count();
        }
    }
    methods.retain(|_, count| *count > MAX_METHODS);
    assert!(methods.is_empty(), "{methods:#?}");
}

#[test]
fn the_shipped_binary_has_no_planted_bugs() {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--locked", "--package", "tallydb", "--edges", "normal"])
        .args(["--prefix", "none", "--format", "{lib} [{f}]"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tree = String::from_utf8(output.stdout).unwrap();
    let types = tree.lines().find(|line| line.starts_with("tally_types ")).unwrap();
    assert!(!types.contains("testhooks"), "{types}");
}

/// The top modules of the ledger, each with its text and that of its children, less their comments and tests.
fn ledger_modules() -> BTreeMap<String, String> {
    let (root, mut modules) = (crates().join("core/ledger/src"), BTreeMap::<_, String>::new());
    for (path, text) in sources(&root) {
        let top = path.strip_prefix(&root).unwrap().iter().next().unwrap().to_str().unwrap();
        let code = text.lines().take_while(|line| !["#[cfg(test)]", "#[test]"].contains(line));
        let code = code.map(|line| line.split("//").next().unwrap_or_default());
        let module = modules.entry(top.trim_end_matches(".rs").to_owned()).or_default();
        module.extend(code.flat_map(|line| [line, "\n"]));
    }
    modules
}

/// The names that `code` takes from the root of its crate.
fn imported_names(code: &str) -> Vec<String> {
    let mut names = Vec::new();
    for rest in code.split("crate::").skip(1) {
        let Some(list) = rest.strip_prefix('{') else {
            names.extend(identifiers(rest).next().map(String::from));
            continue;
        };
        let mut depth = 0;
        for item in list.split(';').next().unwrap_or_default().split(',') {
            if depth == 0 {
                names.extend(identifiers(item.trim()).next().map(String::from));
            }
            depth += item.matches('{').count() as i32 - item.matches('}').count() as i32;
        }
    }
    names.retain(|name| !name.is_empty());
    names
}

#[test]
fn the_ledgers_modules_import_each_other_in_no_circle() {
    let mut modules = ledger_modules();
    modules.remove("lib");
    let home = |name: &String| {
        let defines = |code: &str| {
            let kinds = ["struct", "enum", "const", "fn", "type"];
            let starts = kinds.iter().flat_map(|it| ["pub", "pub(crate)"].map(|to| (to, it)));
            let mut starts = starts.map(|(visibility, kind)| format!("{visibility} {kind} {name}"));
            starts.any(|it| code.lines().any(|line| line.starts_with(&it) && has_word(line, &it)))
        };
        let module = modules.get_key_value(name).or(modules.iter().find(|it| defines(it.1)));
        module.unwrap_or_else(|| panic!("no module defines {name}")).0
    };
    let imports = modules.iter().map(|(module, code)| {
        (module, Vec::from_iter(imported_names(code).iter().map(home).filter(|it| *it != module)))
    });
    let mut left = BTreeMap::from_iter(imports);
    while let Some((&lowest, _)) =
        left.iter().find(|it| !it.1.iter().any(|it| left.contains_key(it)))
    {
        left.remove(lowest);
    }
    assert!(left.is_empty(), "these are in a circle, or import from one: {left:?}");
}
