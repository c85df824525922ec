//! The look-up of a reference, which is an entry of a unique index: a row that names its transfer or hold.

use tally_types::{DataRequest, Request, Response, When};

use crate::{AsOf, Error, Reference, TransferKey, keys};

impl Reference {
    /// The request that asks what has this reference.
    pub fn request(&self) -> Request {
        self.request_as_of(When::Now)
    }

    /// The same for any moment.
    pub fn request_as_of(&self, when: When) -> Request {
        DataRequest::Read { key: keys::reference(self), when }.into()
    }

    /// Reads the answer to [`Self::request`]: the transfer or hold that has committed with it.
    pub fn owner(response: Response) -> Result<AsOf<Option<TransferKey>>, Error> {
        let Response::Row { at: timestamp, head } = response else {
            return Err(Error::Unintelligible);
        };
        let Some(row) = head.row else { return Ok(AsOf { timestamp, value: None }) };
        let (payer, id) = keys::parse_transfer(&row.value).ok_or(Error::Unintelligible)?;
        Ok(AsOf { timestamp, value: Some(TransferKey { payer, id }) })
    }
}
