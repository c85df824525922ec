//! Types the commands of the tutorial, and of the tour of HTTP, into a shell, as their reader
//! would, and compares what comes back.

use std::{
    env, fs,
    path::Path,
    process::{Command, Stdio},
};

use tempfile::{NamedTempFile, TempDir};

const BINARY: &str = env!("CARGO_BIN_EXE_tallydb");
const TUTORIAL: &str = include_str!("../../../../docs/developers/tutorial.md");
const HTTP_TOUR: &str = include_str!("../../../../docs/developers/http.md");
const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Printed after each command, with its exit status.
const END: &str = "\n#ended ";
/// Far more than a page takes. It is there so that a command that never ends is named.
const DEADLINE: &str = "20m";

#[derive(Debug, Default)]
struct Exchange {
    command: String,
    shown: String,
}

fn blocks<'a>(page: &'a str, opening: &'a str) -> impl Iterator<Item = &'a str> {
    page.split(opening).skip(1).map(|rest| rest.split("```").next().unwrap())
}

/// In a `console` block, `$` begins a command, `>` continues it, and the rest is its output.
fn exchanges(page: &str) -> Vec<Exchange> {
    let mut exchanges = Vec::new();
    for line in blocks(page, "```console\n").flat_map(str::lines) {
        if line.starts_with("$ ") {
            exchanges.push(Exchange::default());
        }
        let Exchange { command, shown } = exchanges.last_mut().expect("a command comes first");
        match line.strip_prefix("$ ").or(line.strip_prefix("> ")) {
            Some(typed) => *command += &format!("{typed}\n"),
            None => *shown += &format!("{line}\n"),
        }
    }
    exchanges
}

/// Word for word, where `…` stands for part of a word.
fn agrees(shown: &str, printed: &str) -> bool {
    fn word(shown: &str, printed: &str) -> bool {
        let Some((head, tail)) = shown.split_once('…') else { return shown == printed };
        let rest = printed.strip_prefix(head).unwrap_or_default();
        (1..=rest.len()).filter_map(|skip| rest.get(skip..)).any(|rest| word(tail, rest))
    }
    let [shown, printed] = [shown, printed].map(|text| Vec::from_iter(text.split_whitespace()));
    shown.len() == printed.len() && shown.iter().zip(printed).all(|(a, b)| word(a, b))
}

/// The reader's temporary directory. It stops any lab that a failure has left there.
struct Scratch(TempDir);

impl Drop for Scratch {
    fn drop(&mut self) {
        for lab in fs::read_dir(self.0.path()).into_iter().flatten().flatten() {
            let _ = Command::new(BINARY).args(["lab", "down", "--dir"]).arg(lab.path()).output();
        }
    }
}

#[test]
fn the_tour_of_http_shows_what_its_commands_print() {
    let exchanges = exchanges(HTTP_TOUR);
    assert!(exchanges.iter().any(|each| each.command.starts_with("psql")), "{exchanges:?}");
    type_and_compare(shell().env_clear(), &exchanges);
}

/// Where the reader starts `python`, doctest types the `pycon` blocks, and prints any difference.
#[test]
fn the_tutorial_shows_what_its_commands_print() {
    let session = Vec::from_iter(blocks(TUTORIAL, "```pycon\n")).join("\n");
    assert!(session.contains(">>> import pandas"), "{session}");
    let file = NamedTempFile::with_suffix(".txt").unwrap();
    fs::write(&file, session).unwrap();

    let mut exchanges = exchanges(TUTORIAL);
    let python = exchanges.iter_mut().find(|each| each.command == "python\n").unwrap();
    let options = "-o ELLIPSIS -o NORMALIZE_WHITESPACE -o FAIL_FAST";
    python.command = format!("python -m doctest {options} {}\n", file.path().display());

    let pins =
        ["crates/tallydb/tests/ports/sql/requirements.txt", "clients/tests/requirements.txt"];
    // The environment stays, since it may tell pip where its packages are.
    let mut shell = shell();
    shell.current_dir(ROOT).env("PIP_CONSTRAINT", pins.join(" "));
    type_and_compare(&mut shell, &exchanges);
}

/// At the deadline, its whole process group gets the signal at which Python prints its stacks.
fn shell() -> Command {
    let mut shell = Command::new("timeout");
    shell.args(["--signal=ABRT", "--kill-after=10s", DEADLINE, "bash"]);
    shell
}

fn type_and_compare(shell: &mut Command, exchanges: &[Exchange]) {
    let scratch = Scratch(tempfile::tempdir().unwrap());
    let script = exchanges.iter().map(|each| format!("{}printf '{END}%s:' $?\n", each.command));
    let path =
        format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap());
    // A pipe would stay open for as long as any process that a command has left behind.
    let screen = NamedTempFile::new().unwrap();
    let ending = shell
        .args(["-c", &format!("exec 2>&1\n{}", script.collect::<String>())])
        .envs([("PATH", Path::new(&path)), ("TMPDIR", scratch.0.path())])
        .env("PYTHONFAULTHANDLER", "1")
        .stdin(Stdio::null())
        .stdout(screen.reopen().unwrap())
        .status()
        .unwrap();

    let output = fs::read_to_string(screen).unwrap();
    let mut rest = output.as_str();
    for Exchange { command, shown } in exchanges {
        let Some((printed, after)) = rest.split_once(END) else {
            panic!("$ {command}never ended. The shell did, with {ending}, after\n{rest}");
        };
        let (status, after) = after.split_once(':').unwrap();
        assert!(
            status == "0" && agrees(shown, printed),
            "$ {command}exited with {status} and printed\n{printed}\nbut the page shows\n{shown}"
        );
        rest = after;
    }
}

#[test]
fn only_an_ellipsis_hides_a_difference() {
    assert!(agrees(r#"{"a":"…","b":"…"}  1"#, "{\"a\":\"12\",\"b\":\"3\"}\n1"));
    assert!(!agrees(r#"{"a":"…"} 1"#, r#"{"a":"12"} 2"#));
    assert!(!agrees("a…", "b1") && !agrees("a", "a b"));
}
