//! PEM files, as people really save and join them.
//!
//! A PEM parser passes over any line that it does not know, and so over a whole certificate whose
//! first line has a byte order mark, an indent, or the end of the file before it.

use std::{fs, path::Path};

use anyhow::{Context, ensure};
use rustls::pki_types::{CertificateDer, pem::PemObject};

/// Reads a file, and tidies it.
pub fn read(path: &Path) -> anyhow::Result<String> {
    let text = fs::read_to_string(path);
    Ok(tidy(&text.with_context(|| format!("cannot read {}", path.display()))?))
}

/// Gives the line that begins each section a line of its own, and takes away indents.
pub(crate) fn tidy(text: &str) -> String {
    let text = text.replace('\u{feff}', "").replace("-----BEGIN", "\n-----BEGIN");
    let lines = text.split(['\n', '\r']).map(str::trim).filter(|line| !line.is_empty());
    lines.flat_map(|line| [line, "\n"]).collect()
}

/// All the certificates in a tidy text. It fails unless there is one, and each can be read.
pub fn certificates(text: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    let lines = text.lines().filter(|line| line.contains("CERTIFICATE--")).count();
    let are_sound = all.iter().all(|der| x509_parser::parse_x509_certificate(der).is_ok());
    ensure!(are_sound && lines == 2 * all.len(), "a certificate in it is malformed");
    ensure!(!all.is_empty(), "it has no certificate");
    Ok(all)
}
