//! The `Tokens` service.

use tally_client::{Difference, Error};
use tally_ledger::actions::Operation;
use tally_security::Token;

use super::{Api, Result};
use crate::{
    access::{Caller, Holder, Rights, TokenTable, token_orders},
    proto::*,
};

impl Api {
    pub async fn create_token(
        &self,
        caller: &Caller,
        NewToken { name, role, id, accounts }: NewToken,
    ) -> Result<CreatedToken> {
        if !self.authorizer.is_secure() {
            // It would be made for anybody, in the clear, and be valid once the cluster is secure.
            return Err(Problem::invalid("request", "only a node with `certs` makes tokens"));
        }
        let tenant = accounts.as_deref().map(str::parse).transpose()?;
        let rights =
            Rights::new(role.parse().map_err(|why| Problem::invalid("role", why))?, tenant)?;
        let (holder, accounts) = (Holder::new(&name, rights)?, tenant.map(|it| it.to_string()));
        let client = self.client();
        let id = client.order_id(id).await?;
        let operation = Operation::create_token(name.clone(), &role, tenant);
        caller.announce(operation, &client).await?;
        let token = Token::generate();
        let result = token_orders::create(&self.client(), &id, &holder, token.hash()).await;
        tracing::info!(name, role, accounts, ?result, "creating a token");
        if !result? {
            return Err(Error::IdConflict(Difference::Token).into());
        }
        Ok(CreatedToken { name, role, token: token.reveal().into(), accounts })
    }

    pub async fn list_tokens(&self, _: ListTokensRequest) -> Result<TokenList> {
        Ok(TokenList {
            tokens: TokenTable::read(&self.client()).await?.holders().map(describe).collect(),
        })
    }

    pub async fn revoke_token(
        &self,
        caller: &Caller,
        RevokeTokenRequest { name, id }: RevokeTokenRequest,
    ) -> Result<TokenHolder> {
        let unknown = || Problem::not_found("no token has that name");
        // Any other text may be a token that was pasted by mistake, so it is neither logged nor stored.
        if !Holder::is_valid_name(&name) {
            return Err(unknown());
        }
        let id = self.client().order_id(id).await?;
        let client = self.client();
        let announce = caller.announce(Operation::RevokeToken { name: name.clone() }, &client);
        let note = |table: &TokenTable| self.authorizer.note_revocation(table);
        let result = token_orders::revoke(&client, &id, &name, announce, note).await;
        let result = result.map(|found| found.map(|rights| Holder { name: name.into(), rights }));
        tracing::info!(?result, "revoking a token");
        let holder = result?.ok_or_else(unknown)?;
        Ok(describe(holder))
    }
}

fn describe(Holder { name, rights }: Holder) -> TokenHolder {
    let accounts = rights.tenant().map(|tenant| tenant.to_string());
    TokenHolder { name: name.to_string(), role: rights.role().to_string(), accounts }
}
