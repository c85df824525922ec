//! `tallydb token`.

use std::time::Duration;

use serde_json::json;
use tally_client::{
    Client, Error, Tenant, Timestamp,
    grpc::{self, Channel},
};
use tally_security::{Role, Token};
use tally_server::proto::{
    ListTokensRequest, NewToken, RevokeTokenRequest, RotateTokenRequest,
    tokens_client::TokensClient,
};
use tonic::{Response, Status};

use crate::{
    admin::IdOfOrder,
    output::{Output, table, time},
    remote::{Verb, answer},
};

#[derive(Debug, clap::Args)]
pub struct Tokens {
    #[command(subcommand)]
    command: Option<Command>,
    #[arg(skip)]
    addresses: Vec<String>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// List the tokens' names, roles, accounts and ends (the default)
    List,
    /// Make a token, and print it. It is never shown again
    Create {
        /// What logs will call its holder
        name: String,
        /// What it may do
        #[arg(long, value_enum)]
        role: Role,
        /// Confine it to these accounts, such as 1000-1999
        #[arg(long, value_name = "FIRST-LAST")]
        accounts: Option<Tenant>,
        /// How long it works, such as 30days [default: until it is revoked]
        #[arg(long, value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// Give a name a new token, and print it. Its earlier ones end after the overlap
    Rotate {
        name: String,
        /// How long the earlier tokens go on working, such as 1day or 0s
        #[arg(long, value_parser = humantime::parse_duration)]
        overlap: Duration,
        /// How long the new one works [default: as long as the last was made for]
        #[arg(long, value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// End a token, on every node within about a second
    Revoke {
        name: String,
        #[command(flatten)]
        id: IdOfOrder,
    },
    /// Print a new token and its hash, for the nodes' --root-token-hash. It needs no cluster
    Root,
}

impl Verb for Tokens {
    fn run_alone(
        &self,
        _: &tally_server::ClusterArgs,
        output: Output,
    ) -> Option<anyhow::Result<()>> {
        matches!(self.command, Some(Command::Root)).then(|| {
            let token = Token::generate();
            let text = format!("token  {}\nhash   {}", token.reveal(), token.hash());
            output.print(text, json!({"token": token, "hash": token.hash()}))
        })
    }

    fn take_addresses(&mut self, addresses: Vec<String>) {
        self.addresses = addresses;
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let given = &self.addresses;
        match self.command.unwrap_or(Command::List) {
            Command::List => {
                let list = ask(client, given, async |mut node| {
                    node.list_tokens(ListTokensRequest {}).await
                })
                .await?;
                let mut rows = table(["name", "role", "accounts", "expires", "overlap ends"]);
                rows.add_rows(list.tokens.iter().map(|it| {
                    let end =
                        |at: Option<u64>, or: &str| at.map_or(or.into(), |at| time(Timestamp(at)));
                    let accounts = it.accounts.clone().unwrap_or("all".into());
                    [
                        it.name.clone(),
                        it.role.clone(),
                        accounts,
                        end(it.expires_at, "never"),
                        end(it.overlap_ends_at, "-"),
                    ]
                }));
                output.print(rows, json!(list))
            }
            Command::Create { name, role, accounts, expires, id } => {
                let accounts = accounts.map(|tenant| tenant.to_string());
                let create = async |id| {
                    let expires_in_ms = expires.map(millis);
                    let request =
                        NewToken { name, role: role.to_string(), id, accounts, expires_in_ms };
                    ask(client, given, async |mut node| node.create_token(request.clone()).await)
                        .await
                };
                let created = id.send(create).await?;
                output.print(&created.token, json!(created))
            }
            Command::Rotate { name, overlap, expires, id } => {
                let (overlap_ms, expires_in_ms) = (Some(millis(overlap)), expires.map(millis));
                let rotate = async |id: Option<String>| {
                    let id = id.unwrap_or_default();
                    let request = RotateTokenRequest { name, id, overlap_ms, expires_in_ms };
                    ask(client, given, async |mut node| node.rotate_token(request.clone()).await)
                        .await
                };
                let created = id.send(rotate).await?;
                output.print(&created.token, json!(created))
            }
            Command::Revoke { name, id } => {
                let revoke = async |id| {
                    let request = RevokeTokenRequest { name, id };
                    ask(client, given, async |mut node| node.revoke_token(request.clone()).await)
                        .await
                };
                let holder = id.send(revoke).await?;
                output.print(format!("Revoked {}.", holder.name), json!(holder))
            }
            Command::Root => unreachable!("it ran alone"),
        }
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Makes a call at the `given` addresses in turn, and then at the other live nodes. It goes on only from a
/// node that has done nothing.
async fn ask<T>(
    client: &Client,
    given: &[String],
    call: impl AsyncFn(TokensClient<Channel>) -> Result<Response<T>, Status>,
) -> anyhow::Result<T> {
    let ask_each = async |addresses: &[String]| {
        for address in addresses {
            let Ok(channel) = grpc::channel(address, client.credentials()).await else { continue };
            match answer(call(TokensClient::new(channel)).await) {
                Err(error)
                    if matches!(
                        error.downcast_ref(),
                        Some(Error::Unavailable | Error::ClockUncertain)
                    ) => {}
                result => return Some(result),
            }
        }
        None
    };
    if let Some(result) = ask_each(given).await {
        return result;
    }
    let live = client.nodes().await?.into_iter().filter(|node| node.health.is_some());
    let others = live.map(|node| node.member.grpc).filter(|address| !given.contains(address));
    ask_each(&Vec::from_iter(others)).await.unwrap_or(Err(Error::Unavailable.into()))
}
