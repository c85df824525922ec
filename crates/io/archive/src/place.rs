//! Refuses a place that was mistyped, before anything is written there.
//!
//! Nearly any text is a path, so a URL with a slash missing, or a `~` that no shell has expanded, would
//! become a folder under the current one. Nothing is expanded or mended here, since a node that took its
//! `data_dir` for another folder would start empty. A name that is refused can still be had: `./` before it
//! says that it is meant as it stands.

use std::{net::SocketAddr, path::PathBuf};

use crate::{Error, Result};

const QUOTES: [char; 7] = ['"', '\'', '`', '“', '”', '‘', '’'];

/// What a URL names.
pub(crate) enum Place<'a> {
    Directory(&'a str),
    S3 { bucket: &'a str, prefix: &'a str },
}

impl<'a> Place<'a> {
    /// Takes any path as it stands, since it may be one that was resolved or stored.
    pub(crate) fn of(url: &'a str) -> Result<Self> {
        match url.split_once("://") {
            None => Ok(Self::Directory(url)),
            Some(("file", path)) if path.starts_with('/') => Ok(Self::Directory(path)),
            Some(("file", _)) => Err(refusal(url, "must be `file:///PATH`, with three slashes")),
            Some(("s3", place)) => {
                let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
                Ok(Self::S3 { bucket, prefix })
            }
            Some(_) => {
                Err(refusal(url, "is not a directory, `file:///PATH` or `s3://BUCKET/PREFIX`"))
            }
        }
    }
}

/// Checks the URL of a [`Bucket`](crate::Bucket), as somebody has typed it.
pub fn url(text: &str) -> Result<String> {
    check_ends(text)?;
    match Place::of(text)? {
        Place::Directory(path) if path.len() == text.len() => check_path(path)?,
        Place::Directory(path) if path.contains(['%', '?', '#']) => {
            return Err(refusal(
                text,
                "has `%`, `?` or `#`, which are not decoded; give a plain path",
            ));
        }
        Place::Directory(path) => check_path(path)?,
        Place::S3 { bucket, prefix } => {
            check_bucket(bucket)?;
            check_names(text, prefix, |name| match name {
                _ if name.contains('?') => {
                    Some("has a query, but settings come from `AWS_` variables")
                }
                _ => unexpanded(name),
            })?;
        }
    }
    Ok(text.into())
}

/// Checks the path of a local file or folder that is to be written, as somebody has typed it.
pub fn path(text: &str) -> Result<PathBuf> {
    check_ends(text)?;
    check_path(text).map(|()| text.into())
}

pub(crate) fn refusal(text: &str, problem: &str) -> Error {
    Error::Url(format!("{text:?} {problem}"))
}

fn check_ends(text: &str) -> Result<()> {
    let is_unseen =
        |it: char| it.is_whitespace() || it.is_control() || "\u{feff}\u{200b}".contains(it);
    match text {
        "" => Err(refusal(text, "names no place")),
        _ if text.starts_with(is_unseen) || text.ends_with(is_unseen) => {
            Err(refusal(text, "begins or ends with a space, or a character that does not show"))
        }
        _ => Ok(()),
    }
}

fn check_path(path: &str) -> Result<()> {
    let (first, rest) = path.split_once('/').unwrap_or((path, ""));
    let problem = match first {
        "" | "." | ".." => None,
        _ if first.starts_with(['~', '～']) => Some("has a `~` that no shell has expanded"),
        _ if first.starts_with(QUOTES) => Some("has quotes that no shell has taken off"),
        _ if first.contains('\\') => Some("looks like a path of Windows"),
        _ if first.starts_with('%') => Some("has a variable that no shell has expanded"),
        _ if first.starts_with(['{', '<']) => Some("has a placeholder that was not filled in"),
        _ if first.starts_with('=') => Some("has the `=` of its flag"),
        _ if rest.starts_with('/') || has_scheme_or_host(first) => Some(
            "looks like a URL or another machine's path, but would be a folder in the current one",
        ),
        _ => None,
    };
    match problem {
        Some(problem) => Err(unless_meant(path, first, problem)),
        None => check_names(path, path, unexpanded),
    }
}

/// Refuses the first name in `path` that has a `problem`, and does not follow `./`.
fn check_names(text: &str, path: &str, problem: fn(&str) -> Option<&'static str>) -> Result<()> {
    let mut previous = "";
    for name in path.split('/') {
        if let Some(problem) = problem(name).filter(|_| previous != ".") {
            return Err(unless_meant(text, name, problem));
        }
        previous = name;
    }
    Ok(())
}

fn unless_meant(text: &str, name: &str, problem: &str) -> Error {
    refusal(text, &format!("{problem}. If you do mean the name {name:?}, put `./` before it"))
}

fn unexpanded(name: &str) -> Option<&'static str> {
    let begins_variable = |it: char| it.is_ascii_uppercase() || "{(".contains(it);
    let has_variable = name.len() > 1 && name.starts_with('$')
        || name.split('$').skip(1).any(|rest| rest.starts_with(begins_variable));
    has_variable.then_some("has a variable that no shell has expanded")
}

/// Whether it has a colon that is not in a time of day, such as `nightly-02:30`, or ends in a mistyped one.
fn has_scheme_or_host(name: &str) -> bool {
    if name.ends_with([';', '：']) || name.parse::<SocketAddr>().is_ok() {
        return true;
    }
    let digits =
        |text: &mut dyn Iterator<Item = char>| text.take_while(char::is_ascii_digit).count();
    name.match_indices(':').any(|(at, _)| {
        let rest = &name[at + 1..];
        let has_minutes = digits(&mut rest.chars()) == 2 && rest[..2] < *"60";
        digits(&mut name[..at].chars().rev()) < 2 || !has_minutes
    })
}

/// The message leaves the text out, which may have a secret. Ceph has a tenant and a colon before a bucket.
fn check_bucket(bucket: &str) -> Result<()> {
    let is_plain = bucket.chars().all(|it| it.is_ascii_alphanumeric() || "._-:".contains(it));
    let has_port =
        bucket.rsplit_once(':').is_some_and(|(_, port)| port.bytes().all(|it| it.is_ascii_digit()));
    if !bucket.starts_with(char::is_alphanumeric) || !is_plain || has_port {
        let problem = "`s3://` must be followed by a bucket's name alone. The endpoint and the keys come \
                       from `AWS_` variables";
        return Err(Error::Url(problem.into()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[rustfmt::skip]
    const NO_PATHS: [&str; 34] = [
        "", " ", " /mnt/books", "/mnt/books\r", "./books ", "\u{feff}/mnt/books", "~", "~/books", "~alice/books",
        "$HOME/books", "${books}", "$books/a", "/mnt/$USER/books", "/mnt/books-$(date +%F)", "%TEMP%/books",
        "\"/mnt/books\"", "“books”", "s3:/books", "s3:books", "s3//books", "file:/mnt/books", "host:/mnt/books",
        "10.0.0.12:9000/books", "C:\\books", "\\\\server\\books", "10.0.0.12:80/books", "10.0.0.12:22/books",
        "minio01:80/books", "s3;/books", "s3：/books", "～/books", "{{ dir }}/books", "<path>", "=/mnt/books",
    ];
    #[rustfmt::skip]
    const PATHS: [&str; 13] = [
        "books", "-", "../books", "/mnt/old books/", "//mnt//books", "zürich/a~1/100%", "/mnt/c$/a:b", "books/s3:",
        "nightly-2027-01-10T02:30:00+01:00", "./~/books", "./s3:/books", "/mnt/./$USER", "./ books /",
    ];

    #[test]
    fn a_path_that_plainly_means_another_place_is_refused() {
        for text in NO_PATHS {
            assert!(path(text).is_err() && url(text).is_err(), "{text:?}");
        }
        for text in PATHS {
            assert_eq!((path(text).unwrap(), url(text).unwrap()), (text.into(), text.into()));
        }
    }

    #[test]
    fn a_url_is_no_path_and_must_be_whole() {
        #[rustfmt::skip]
        let (right, wrong) = (
            ["file:///mnt/books", "s3://books", "s3://books/zürich/~a/", "s3://bank:books/a", "s3://books/./$A"],
            [
                "file://localhost/mnt", "file://books", "file://~/books", "file:///old%20books", "S3://books",
                "gs://books", "https://books", "s3://", "s3:///books", "s3://minio:9000/books", "s3://$BUCKET/a",
                "s3://books/$DAY", "s3://books/a?region=eu", "s3://books/a\r", "s3://id:secret@books/a",
            ],
        );
        for text in right {
            assert!(url(text).is_ok() && path(text).is_err(), "{text}");
        }
        for text in wrong {
            assert!(!url(text).expect_err(text).to_string().contains("secret"));
        }
    }
}
