//! From a new socket to a session.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use pgwire::{
    api::{ClientInfo, PgWireConnectionState},
    error::PgWireError,
    messages::{
        PgWireBackendMessage as Answer, PgWireFrontendMessage as Message, ProtocolVersion,
        startup::{
            Authentication, BackendKeyData, MESSAGE_TYPE_BYTE_PASSWORD_MESSAGE_FAMILY,
            NegotiateProtocolVersion, ParameterStatus, SecretKey, Startup,
        },
    },
};
use tally_client::Client;
use tally_security::Token;
use tokio::{
    io::AsyncReadExt,
    sync::{Notify, OwnedSemaphorePermit},
};

use crate::{
    codec::Opening,
    engine::DATABASE,
    error::{Error, Result},
    server::Server,
    session::Session,
    settings::FIXED,
    tokens::{Lapse, Tokens},
};

/// A session's place among the others, until it is dropped.
pub struct SessionSlot {
    pub server: Arc<Server>,
    /// Notified when another connection asks to cancel this one's query.
    pub cancel: Arc<Notify>,
    /// On a secure node, the end of its token.
    pub lapse: Option<Lapse>,
    key: (i32, Bytes),
    _permit: OwnedSemaphorePermit,
}

impl Drop for SessionSlot {
    fn drop(&mut self) {
        self.server.cancels.lock().remove(&self.key);
    }
}

/// `None` if the connection came only to cancel a query, or has left.
pub async fn login(
    server: Arc<Server>,
    socket: &mut Opening,
) -> Result<Option<(Session, SessionSlot)>> {
    let mut startup = match socket.next().await.transpose()? {
        Some(Message::Startup(startup)) => startup,
        Some(Message::CancelRequest(request)) => {
            let key = (request.pid, request.secret_key.to_bytes());
            server.cancels.lock().get(&key).inspect(|cancel| cancel.notify_waiters());
            return Ok(None);
        }
        _ => return Ok(None),
    };
    negotiate_protocol(socket, &mut startup).await?;
    socket.set_state(PgWireConnectionState::AuthenticationInProgress);

    let (client, lapse) = match &server.tokens {
        Some(tokens) => {
            let token = ask_for_token(socket).await?;
            let (client, lapse) = authenticate(&server.args.node, tokens, token).await?;
            (client, Some(lapse))
        }
        None => (Client::connect([&server.args.node]).await?, None),
    };
    if let Some(other) = startup.parameters.get("database").filter(|name| *name != DATABASE) {
        return Err(Error::NoDatabase(other.clone()));
    }
    let session = Session::new(client, &settings(&startup.parameters)?)?;

    let _permit = server.permits.clone().try_acquire_owned().or(Err(Error::Crowded))?;
    let (number, secret) = (rand::random_range(1..i32::MAX), SecretKey::I32(rand::random()));
    let slot = SessionSlot {
        server,
        cancel: Arc::default(),
        lapse,
        key: (number, secret.to_bytes()),
        _permit,
    };
    slot.server.cancels.lock().insert(slot.key.clone(), slot.cancel.clone());

    socket.feed(Answer::Authentication(Authentication::Ok)).await?;
    let fixed = FIXED.map(|(name, value)| (name, value.to_owned()));
    for (name, value) in fixed.into_iter().chain(session.reported()) {
        let status = ParameterStatus::new(name.into(), value);
        socket.feed(Answer::ParameterStatus(status)).await?;
    }
    socket.feed(Answer::BackendKeyData(BackendKeyData::new(number, secret))).await?;
    Ok(Some((session, slot)))
}

/// Tells a client that asks for a later minor version, or for extensions of the protocol, what it gets instead.
/// pgwire's own negotiation is silent about extensions, which a client takes for consent.
async fn negotiate_protocol(socket: &mut Opening, startup: &mut Startup) -> Result<()> {
    let (major, minor) = (startup.protocol_number_major, startup.protocol_number_minor);
    let asked = ProtocolVersion::from_version_number(major, minor);
    let version = asked.unwrap_or_default();
    if version.version_number().0 != major {
        return Err(PgWireError::UnsupportedProtocolVersion(major, minor).into());
    }
    socket.set_protocol_version(version);
    let extensions = startup.parameters.extract_if(.., |name, _| name.starts_with("_pq_."));
    let extensions: Vec<String> = extensions.map(|(name, _)| name).collect();
    if asked.is_none() || !extensions.is_empty() {
        let offer = NegotiateProtocolVersion::new(version.into(), extensions);
        socket.feed(Answer::NegotiateProtocolVersion(offer)).await?;
    }
    Ok(())
}

/// Asks for a password, which must be a token.
async fn ask_for_token(socket: &mut Opening) -> Result<Token> {
    if !socket.is_secure() {
        return Err(Error::Plaintext);
    }
    socket.send(Answer::Authentication(Authentication::CleartextPassword)).await?;
    // pgwire would gather a message of any kind first, and a query may be 1 GB long. A password
    // may be 10 kB, as may the messages before it.
    if socket.read_buffer().is_empty() {
        let kind = socket.get_mut().read_u8().await?;
        socket.read_buffer_mut().extend([kind]);
    }
    if socket.read_buffer()[0] != MESSAGE_TYPE_BYTE_PASSWORD_MESSAGE_FAMILY {
        return Err(Error::Protocol("expected a password"));
    }
    let Some(Message::PasswordMessageFamily(answer)) = socket.next().await.transpose()? else {
        return Err(Error::Protocol("expected a password"));
    };
    let password = answer.into_password()?.password;
    if password.is_empty() || !password.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(Error::Password);
    }
    let Ok(token) = password.parse();
    Ok(token)
}

/// Lets the cluster judge a token: now, with every later call, and in between.
async fn authenticate(node: &str, tokens: &Tokens, token: Token) -> Result<(Client, Lapse)> {
    let client = match Client::connect_as([node], Some(tokens.credentials(token.clone()))).await {
        Err(error) if error.denial().is_some() => return Err(Error::Password),
        connected => connected?,
    };
    Ok((client, tokens.watch(token).await?))
}

/// The settings in a startup message. Those in its `options`, such as `-c name=value`, come first, so that as
/// in PostgreSQL the others override them.
fn settings(parameters: &BTreeMap<String, String>) -> Result<Vec<(String, String)>> {
    let mut settings = Vec::new();
    let mut words = split_options(parameters.get("options").map_or("", String::as_str)).into_iter();
    while let Some(word) = words.next() {
        let setting = match word.as_str() {
            "-c" => words.next(),
            _ => word.strip_prefix("-c").or(word.strip_prefix("--")).map(String::from),
        };
        // It may be the rest of a value, such as the time of day of `tallydb.as_of`.
        let stray = || Error::Setting {
            name: "options".into(),
            problem: "expected -c name=value, with a backslash before each space in the value",
        };
        let (name, value) = setting.as_ref().and_then(|it| it.split_once('=')).ok_or_else(stray)?;
        settings.push((name.to_lowercase().replace('-', "_"), value.into()));
    }
    settings.extend(parameters.iter().map(|(name, value)| (name.to_lowercase(), value.clone())));
    Ok(settings)
}

/// Splits as PostgreSQL does: at ASCII white space, and a backslash escapes any character.
fn split_options(options: &str) -> Vec<String> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("there is one from the start");
        match character {
            '\\' => word.extend(characters.next()),
            ' ' | '\t'..='\r' => words.push(String::new()),
            _ => word.push(character),
        }
    }
    words.retain(|word| !word.is_empty());
    words
}
