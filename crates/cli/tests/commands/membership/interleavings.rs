//! One request is paused after each of its steps in turn, while another one runs.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::{Duration, Instant};

use blindrelay_client::admin::SubscriberState;
use blindrelay_membership::{Members, Outcome, Status};
use blindrelay_proto::TicketFile;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::client::{connect_admin, start_cluster};

/// More than any request has.
const STEP_COUNT: usize = 80;

/// Polls `request` until it has waited `step_count` times. Returns its output if it ends before.
async fn run_steps<F: Future>(mut request: Pin<&mut F>, mut step_count: usize) -> Option<F::Output> {
    poll_fn(|context| {
        let Some(remaining_count) = step_count.checked_sub(1) else { return Poll::Ready(None) };
        step_count = remaining_count;
        request.as_mut().poll(context).map(Some)
    })
    .await
}

async fn is_valid(members: &Members, ticket: &TicketFile) -> bool {
    let ticket = ticket.ticket.get_unverified();
    ticket.serial
        > members.admin().read_registers(ticket.channel, vec![ticket.subscriber]).await.unwrap()[0].revoked_serial
}

fn open_members(cluster: &crate::support::Cluster) -> Members {
    let admin = connect_admin(cluster, "membership.key");
    let channel = admin.get_channel("news");
    Members::new(admin, channel, blindrelay_proto::UnixTime(blindrelay_net::get_now().wall.0 + 3600))
}

#[tokio::test]
async fn paused_renewal_returns_no_link_that_outlives_a_later_lapse() {
    let cluster = start_cluster(1);
    let members = &open_members(&cluster);
    let run_case = async |step_count: usize| {
        let name = format!("m{step_count}@example.org");
        let member = members.get_member(&name).unwrap();
        member.set_status(Status::Lapsed, 100).await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        let mut renewal = pin!(member.set_status(Status::Active, 200));
        let early_outcome = run_steps(renewal.as_mut(), step_count).await;
        let has_ended = early_outcome.is_some();
        assert!(matches!(member.set_status(Status::Lapsed, 300).await, Ok(Outcome::Lapsed)));
        let outcome = match early_outcome {
            Some(outcome) => outcome,
            None => renewal.await,
        };
        if let Outcome::Active(ticket) = outcome.unwrap() {
            assert!(!is_valid(members, &ticket).await, "step_count {step_count}: a link outlives the lapse");
        }
        let states = members.admin().read_states(members.admin().get_channel("news"), &[&name]).await.unwrap();
        assert_eq!(states, [SubscriberState::Removed], "step_count {step_count}");
        has_ended
    };
    let has_ended: Vec<_> = FuturesUnordered::from_iter((0..STEP_COUNT).map(run_case)).collect().await;
    assert!(has_ended.contains(&true), "STEP_COUNT does not cover the request");
}

#[tokio::test]
async fn briefly_paused_lapse_does_not_void_the_link_of_a_later_renewal() {
    let cluster = start_cluster(1);
    let members = &open_members(&cluster);
    let run_case = async |step_count: usize| {
        let name = format!("m{step_count}@example.org");
        let member = members.get_member(&name).unwrap();
        // The cases do not compete for the roster.
        tokio::time::sleep(Duration::from_millis(100) * step_count as u32).await;
        member.set_status(Status::Active, 100).await.unwrap();
        let (start_time, mut lapse) = (Instant::now(), pin!(member.set_status(Status::Lapsed, 200)));
        if run_steps(lapse.as_mut(), step_count).await.is_some() {
            return;
        }
        let resume_lapse = async {
            tokio::time::sleep(Duration::from_millis(400)).await;
            let _ = tokio::time::timeout(Duration::from_millis(400), lapse.as_mut()).await;
            start_time.elapsed()
        };
        let (outcome, lapse_duration) = tokio::join!(member.set_status(Status::Active, 300), resume_lapse);
        let Outcome::Active(ticket) = outcome.unwrap() else {
            panic!("step_count {step_count}: the renewal is refused")
        };
        // A lease lasts for at least 1 s, which an overloaded host may exceed.
        let is_within_lease = lapse_duration < Duration::from_secs(1);
        assert!(!is_within_lease || is_valid(members, &ticket).await, "step_count {step_count}: the link is void");
    };
    FuturesUnordered::from_iter((0..STEP_COUNT).map(run_case)).collect::<()>().await;
}

#[tokio::test]
async fn replacement_that_outlasts_its_lease_is_no_lapse() {
    let cluster = start_cluster(1);
    let members = &open_members(&cluster);
    let run_case = async |step_count: usize| {
        let name = format!("m{step_count}@example.org");
        let member = members.get_member(&name).unwrap();
        member.set_status(Status::Active, 100).await.unwrap();
        let mut replacement = pin!(member.reconcile_tickets(200));
        let mut has_ended = run_steps(replacement.as_mut(), step_count).await.is_some();
        tokio::time::sleep(Duration::from_millis(3100)).await;
        for _ in 0..8 {
            has_ended = has_ended || run_steps(replacement.as_mut(), 1).await.is_some();
            let outcome = member.reconcile_tickets(0).await.unwrap();
            assert!(matches!(outcome, Outcome::Active(_)), "step_count {step_count}: {outcome:?}");
        }
    };
    FuturesUnordered::from_iter((0..STEP_COUNT / 2).map(run_case)).collect::<()>().await;
}
