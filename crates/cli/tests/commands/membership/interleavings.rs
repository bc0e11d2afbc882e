//! One request is paused after each of its steps in turn, while another one runs.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use blindrelay_client::admin::SubscriberState;
use blindrelay_membership::Operation::{GetLink, ReplaceLink, SetStatus};
use blindrelay_membership::{Members, Outcome, Status};
use blindrelay_proto::TicketFile;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::client::{connect_admin, start_cluster};

/// More than any request has.
const STEP_COUNT: usize = 80;
/// A paused request keeps up to 5 of the 64 slots in its client's queue. With all cases on one client, none might be left.
const CLIENT_COUNT: usize = 16;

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

fn open_clients(cluster: &crate::support::Cluster) -> [Members; CLIENT_COUNT] {
    let expiry = blindrelay_proto::UnixTime(blindrelay_net::get_now().wall.0 + 3600);
    std::array::from_fn(|_| {
        let admin = connect_admin(cluster, "membership.key");
        let channel = admin.get_channel("news");
        Members::new(admin, channel, expiry)
    })
}

#[tokio::test]
async fn paused_renewal_returns_no_link_that_outlives_a_later_lapse() {
    let cluster = start_cluster(1);
    let clients = &open_clients(&cluster);
    let run_case = async |step_count: usize| {
        let name = format!("m{step_count}@example.org");
        let members = &clients[step_count % CLIENT_COUNT];
        let member = members.get_member(&name).unwrap();
        member.run_operation(SetStatus(Status::Lapsed, 100)).await.unwrap();
        let mut renewal = pin!(member.run_operation(SetStatus(Status::Active, 200)));
        let early_outcome = run_steps(renewal.as_mut(), step_count).await;
        let has_ended = early_outcome.is_some();
        assert!(matches!(member.run_operation(SetStatus(Status::Lapsed, 300)).await, Ok(Outcome::Lapsed)));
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
async fn paused_lapse_does_not_void_the_link_of_a_later_renewal() {
    let cluster = start_cluster(1);
    let clients = &open_clients(&cluster);
    // The lapse runs to its end after this many steps of the renewal, or after all of them.
    let run_case = async |(step_count, renewal_step_count): (usize, usize)| {
        let name = format!("m{step_count}-{renewal_step_count}@example.org");
        let members = &clients[step_count % CLIENT_COUNT];
        let member = members.get_member(&name).unwrap();
        member.run_operation(SetStatus(Status::Active, 100)).await.unwrap();
        let mut lapse = pin!(member.run_operation(SetStatus(Status::Lapsed, 200)));
        let has_ended = run_steps(lapse.as_mut(), step_count).await.is_some();
        let mut renewal = pin!(member.run_operation(SetStatus(Status::Active, 300)));
        let early_outcome = run_steps(renewal.as_mut(), renewal_step_count).await;
        if !has_ended {
            lapse.await.unwrap();
        }
        let outcome = match early_outcome {
            Some(outcome) => outcome,
            None => renewal.await,
        };
        let Outcome::Active(ticket) = outcome.unwrap() else { panic!("{name}: the renewal is refused") };
        assert!(matches!(member.run_operation(GetLink).await, Ok(Outcome::Active(_))), "{name}");
        assert!(is_valid(members, &ticket).await, "{name}: the link is void");
        has_ended
    };
    for renewal_step_count in [2, 4, 6, 9, 12, usize::MAX] {
        let cases = (0..STEP_COUNT).map(|step_count| run_case((step_count, renewal_step_count)));
        let has_ended: Vec<_> = FuturesUnordered::from_iter(cases).collect().await;
        assert!(has_ended.contains(&true), "STEP_COUNT does not cover the request");
    }
}

#[tokio::test]
async fn paused_replacement_or_renewal_does_not_undo_a_removal() {
    let cluster = start_cluster(1);
    let (clients, admin) = (&open_clients(&cluster), &connect_admin(&cluster, "administrator.key"));
    let run_case = async |(step_count, operation): (usize, _)| {
        let name = format!("m{step_count}-{}@example.org", operation == ReplaceLink(300));
        let members = &clients[step_count % CLIENT_COUNT];
        let member = members.get_member(&name).unwrap();
        let status = if operation == ReplaceLink(300) { Status::Active } else { Status::Lapsed };
        member.run_operation(SetStatus(status, 200)).await.unwrap();
        let mut request = pin!(member.run_operation(operation));
        let early_outcome = run_steps(request.as_mut(), step_count).await;
        let has_ended = early_outcome.is_some();
        admin.remove_subscribers(admin.get_channel("news"), &[&name]).await.unwrap();
        let outcome = match early_outcome {
            Some(outcome) => outcome,
            None => request.await,
        };
        if let Outcome::Active(ticket) = outcome.unwrap() {
            assert!(!is_valid(members, &ticket).await, "{name}: a link outlives the removal");
        }
        assert!(matches!(member.run_operation(GetLink).await, Ok(Outcome::Lapsed)), "{name}");
        has_ended
    };
    for operation in [ReplaceLink(300), SetStatus(Status::Active, 300)] {
        let cases = (0..STEP_COUNT).map(|step_count| run_case((step_count, operation)));
        let has_ended: Vec<_> = FuturesUnordered::from_iter(cases).collect().await;
        assert!(has_ended.contains(&true), "STEP_COUNT does not cover {operation:?}");
    }
}

#[tokio::test]
async fn paused_replacement_is_no_lapse() {
    let cluster = start_cluster(1);
    let clients = &open_clients(&cluster);
    let run_case = async |step_count: usize| {
        let name = format!("m{step_count}@example.org");
        let members = &clients[step_count % CLIENT_COUNT];
        let member = members.get_member(&name).unwrap();
        member.run_operation(SetStatus(Status::Active, 100)).await.unwrap();
        let mut replacement = pin!(member.run_operation(ReplaceLink(200)));
        let mut has_ended = run_steps(replacement.as_mut(), step_count).await.is_some();
        tokio::time::sleep(Duration::from_millis(3100)).await;
        for _ in 0..8 {
            has_ended = has_ended || run_steps(replacement.as_mut(), 1).await.is_some();
            let outcome = member.run_operation(GetLink).await.unwrap();
            assert!(matches!(outcome, Outcome::Active(_)), "step_count {step_count}: {outcome:?}");
        }
    };
    FuturesUnordered::from_iter((0..STEP_COUNT / 2).map(run_case)).collect::<()>().await;
}
