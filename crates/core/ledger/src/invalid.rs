//! Input that breaks a rule.

/// Input that cannot be accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {problem}")]
pub struct Invalid {
    /// The path of the field at fault, such as `legs[1].amount`.
    pub field: String,
    /// What is wrong with it.
    pub problem: String,
    /// Whether the field is a timestamp that a node found [too far ahead](tally_types::Failure::TooFarAhead).
    pub is_too_far_ahead: bool,
    /// Whether the field names something that may yet come to be, so that a later copy of the request is accepted.
    pub is_premature: bool,
}

impl Invalid {
    /// Blames `field`.
    pub fn new(field: impl Into<String>, problem: impl Into<String>) -> Self {
        let (field, problem) = (field.into(), problem.into());
        Self { field, problem, is_too_far_ahead: false, is_premature: false }
    }

    /// Whether the fault is the program's release, which the cluster does not take, and not the input.
    pub fn is_wrong_release(&self) -> bool {
        tally_types::WRONG_RELEASE.strip_suffix(": ") == Some(&self.field)
    }
}
