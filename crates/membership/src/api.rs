//! The routes and their OpenAPI description. Addresses are in bodies, because proxies log paths.

use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::{Duration, SystemTime};

use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use blindrelay_client::names::parse_address;
use blindrelay_client::store::format_ticket_link;
use blindrelay_proto::Counters;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use url::Url;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{OpenApi, ToSchema};
use zeroize::Zeroizing;

use crate::error::{ApiError, ErrorCode};
use crate::members::{Members, Outcome};
use crate::planner::Operation;
use crate::record::{EventTime, Status};
use crate::tokens::Tokens;

const MAX_BODY_LENGTH: usize = 4096;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// The most lapses in progress, and the most other requests.
const MAX_REQUEST_COUNT: u32 = 2048;
/// A request that other requests for the same member keep from finishing fails after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(25);
/// An event that is further in the future would make the member ignore real ones.
const MAX_EVENT_LEAD_S: u64 = 600;

/// What all requests share.
pub struct Service {
    /// The channel's members.
    pub members: Members,
    player_url: Url,
    tokens: RwLock<Option<Tokens>>,
    /// Lapses have their own permits, so that no other request keeps one from starting.
    lapse_permits: Arc<Semaphore>,
    other_permits: Arc<Semaphore>,
    counters: Mutex<Counters>,
}

impl Service {
    /// Returns a service whose links open the player at `player_url`.
    pub fn new(members: Members, player_url: Url, tokens: Tokens) -> Self {
        let [lapse_permits, other_permits] = [(); 2].map(|()| Arc::new(Semaphore::new(MAX_REQUEST_COUNT as usize)));
        Self {
            members,
            player_url,
            tokens: Some(tokens).into(),
            lapse_permits,
            other_permits,
            counters: Mutex::default(),
        }
    }

    /// Replaces the accepted tokens. With `None`, every request is told to try again.
    pub fn set_tokens(&self, tokens: Option<Tokens>) {
        *self.tokens.write().unwrap_or_else(PoisonError::into_inner) = tokens;
    }

    /// Returns whether any token is accepted.
    pub fn has_tokens(&self) -> bool {
        self.tokens.read().unwrap_or_else(PoisonError::into_inner).is_some()
    }

    pub(crate) fn check_token(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()).unwrap_or_default();
        match &*self.tokens.read().unwrap_or_else(PoisonError::into_inner) {
            Some(tokens) if tokens.is_authorized(header) => Ok(()),
            Some(_) => {
                Err(ApiError::new(ErrorCode::Unauthorized, "the header Authorization needs a valid bearer token"))
            }
            None => Err(ApiError::new(ErrorCode::NoTokens, "the service's token file is unreadable or invalid")),
        }
    }

    pub(crate) fn count_event(&self, reason: &'static str) {
        self.counters.lock().unwrap_or_else(PoisonError::into_inner).increment(reason);
    }

    /// Returns the number of responses, by their error code or as `success`, and of evicted connections.
    pub fn get_counters(&self) -> Counters {
        self.counters.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Refuses further requests, and waits for those in progress.
    pub async fn drain_requests(&self) {
        let drain_permits = async |permits: &Semaphore| {
            let _permits = permits.acquire_many(MAX_REQUEST_COUNT).await;
            permits.close();
        };
        tokio::join!(drain_permits(&self.lapse_permits), drain_permits(&self.other_permits));
    }

    /// Compares `event_time` with the roster's time, so that this host's clock makes no difference.
    async fn check_event_time(&self, event_time: u64) -> Result<EventTime, ApiError> {
        let admin = self.members.admin();
        let mut max_time = admin.get_roster_time().await?.0 + MAX_EVENT_LEAD_S;
        let time = EventTime::try_from(event_time).ok().filter(|time| *time > 0);
        if time.is_some() && event_time > max_time {
            // No node may have supplied its time yet.
            admin.read_gap_serial().await?;
            max_time = admin.get_roster_time().await?.0 + MAX_EVENT_LEAD_S;
        }
        time.filter(|_| event_time <= max_time).ok_or_else(|| {
            let message =
                format!("event_time is {event_time}, but must be a Unix time in seconds, from 1 to {max_time}");
            ApiError::new(ErrorCode::InvalidRequest, message)
        })
    }

    /// Runs `operation` as a task, so that a client that disconnects does not interrupt it.
    async fn run_operation(self: &Arc<Self>, email: &str, operation: Operation) -> Result<Outcome, ApiError> {
        let name = parse_address(email)
            .map_err(|cause| ApiError::new(ErrorCode::InvalidRequest, format!("email: {cause}")))?;
        let is_lapse = matches!(operation, Operation::SetStatus(Status::Lapsed, _));
        let permit = if is_lapse { &self.lapse_permits } else { &self.other_permits }.clone().try_acquire_owned();
        let permit = permit.map_err(|_| ApiError::new(ErrorCode::Overloaded, "the service is busy, or is stopping"))?;
        let service = self.clone();
        let task = tokio::spawn(tokio::time::timeout(REQUEST_TIMEOUT, async move {
            let _permit = permit;
            service.members.get_member(&name)?.run_operation(operation).await
        }));
        match task.await {
            Ok(Ok(outcome)) => Ok(outcome?),
            _ => Err(ApiError::new(ErrorCode::Unconfirmed, "not confirmed: the request did not finish in time")),
        }
    }

    fn create_link_response(&self, outcome: Outcome) -> Result<Json<LinkResponse>, ApiError> {
        let ticket = match outcome {
            Outcome::Unknown => {
                return Err(ApiError::new(ErrorCode::UnknownMember, "the address has never been active"));
            }
            Outcome::Unrecorded => {
                let message = "the roster has lost data, and may lack a ticket of the member; repeat the request after \
                               the member's activation, or once `subscriber sync` has completed the recovery";
                return Err(ApiError::new(ErrorCode::Unconfirmed, message));
            }
            Outcome::ExpiryLost => {
                let message = "the roster has lost the expiry of the member's ticket; repeat the request after the \
                               member's activation, after `subscriber sync` in the directory that issued the ticket, or \
                               else after `subscriber add --reissue`";
                return Err(ApiError::new(ErrorCode::Unconfirmed, message));
            }
            Outcome::Lapsed => {
                return Err(ApiError::new(
                    ErrorCode::MemberLapsed,
                    "the member has lapsed, was removed or has expired",
                ));
            }
            Outcome::Active(ticket) => ticket,
        };
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(ticket.ticket.get_unverified().expiry.0);
        let expiry = humantime::format_rfc3339_seconds(expiry).to_string();
        Ok(Json(LinkResponse {
            link: format_ticket_link(&self.player_url, &ticket, self.members.admin().create_shortener().as_ref()),
            expiry,
        }))
    }
}

/// The JSON body of a request with a valid token.
struct Authorized<T>(T);

impl<T: DeserializeOwned> FromRequest<Arc<Service>> for Authorized<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, service: &Arc<Service>) -> Result<Self, ApiError> {
        service.check_token(request.headers())?;
        let body = tokio::time::timeout(BODY_TIMEOUT, Json::from_request(request, service)).await;
        let Json(body) =
            body.map_err(|_| ApiError::new(ErrorCode::RequestTimeout, "the body did not arrive in time"))??;
        Ok(Self(body))
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct StatusRequest {
    /// Letter case and surrounding spaces make no difference.
    #[schema(example = "ada@example.org")]
    email: String,
    status: Status,
    /// When the event happened, in Unix seconds. A repeated event has the same value.
    event_time: u64,
}

#[derive(Serialize, ToSchema)]
struct StatusResponse {
    /// Differs from the request's if a newer event is recorded.
    status: Status,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LinkRequest {
    email: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReplacementRequest {
    email: String,
    /// When the replacement was ordered, in Unix seconds. The same or an earlier value replaces nothing again.
    event_time: u64,
}

#[derive(Serialize, ToSchema)]
struct LinkResponse {
    /// Whoever has it can watch.
    #[schema(value_type = String)]
    link: Zeroizing<String>,
    /// When the link expires, as in RFC 3339.
    expiry: String,
}

/// Records that a member has become active or has lapsed
///
/// The event with the latest time decides, and of two with the same time the lapse.
#[utoipa::path(post, path = "/v1/members/status", request_body = StatusRequest, responses(
    (status = 200, description = "A roster majority has the change", body = StatusResponse),
    (status = "4XX", description = "Nothing was changed", body = ApiError),
    (status = 503, description = "Not confirmed; repeat the request", body = ApiError)))]
async fn set_status(
    State(service): State<Arc<Service>>,
    Authorized(request): Authorized<StatusRequest>,
) -> Result<Json<StatusResponse>, ApiError> {
    let operation = Operation::SetStatus(request.status, service.check_event_time(request.event_time).await?);
    let is_active = matches!(service.run_operation(&request.email, operation).await?, Outcome::Active(_));
    Ok(Json(StatusResponse { status: if is_active { Status::Active } else { Status::Lapsed } }))
}

/// Returns the link of an active member
#[utoipa::path(post, path = "/v1/members/link", request_body = LinkRequest, responses(
    (status = 200, description = "The member's link", body = LinkResponse),
    (status = "4XX", description = "Among others, `unknown_member` and `member_lapsed`", body = ApiError),
    (status = 503, description = "Repeat the request", body = ApiError)))]
async fn get_link(
    State(service): State<Arc<Service>>,
    Authorized(request): Authorized<LinkRequest>,
) -> Result<Json<LinkResponse>, ApiError> {
    service.create_link_response(service.run_operation(&request.email, Operation::GetLink).await?)
}

/// Voids all links of an active member, and returns a new one
#[utoipa::path(post, path = "/v1/members/replace-link", request_body = ReplacementRequest, responses(
    (status = 200, description = "A roster majority has voided the earlier links", body = LinkResponse),
    (status = "4XX", description = "Among others, `unknown_member` and `member_lapsed`", body = ApiError),
    (status = 503, description = "Not confirmed; repeat the request", body = ApiError)))]
async fn replace_link(
    State(service): State<Arc<Service>>,
    Authorized(request): Authorized<ReplacementRequest>,
) -> Result<Json<LinkResponse>, ApiError> {
    let operation = Operation::ReplaceLink(service.check_event_time(request.event_time).await?);
    service.create_link_response(service.run_operation(&request.email, operation).await?)
}

#[derive(OpenApi)]
#[openapi(info(title = "blindrelay membership"), paths(set_status, get_link, replace_link), security(("token" = [])))]
struct Description;

async fn get_description() -> Json<utoipa::openapi::OpenApi> {
    let mut description = Description::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", scheme);
    Json(description)
}

async fn finish_response(State(service): State<Arc<Service>>, mut response: Response) -> Response {
    let reason = response.extensions().get::<ErrorCode>().map_or("success", Into::into);
    service.count_event(reason);
    tracing::debug!(reason, "answered a request");
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// Returns the routes of `service`.
pub(crate) fn create_router(service: Arc<Service>) -> Router {
    Router::new()
        .route("/v1/members/status", post(set_status))
        .route("/v1/members/link", post(get_link))
        .route("/v1/members/replace-link", post(replace_link))
        .route("/v1/openapi.json", get(get_description))
        .fallback(async || ApiError::new(ErrorCode::UnknownPath, "/v1/openapi.json lists the paths"))
        .method_not_allowed_fallback(async || ApiError::new(ErrorCode::MethodNotAllowed, "see the header Allow"))
        .layer(DefaultBodyLimit::max(MAX_BODY_LENGTH))
        .layer(middleware::map_response_with_state(service.clone(), finish_response))
        .with_state(service)
}
