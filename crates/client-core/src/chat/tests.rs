use blindrelay_e2ee::Position;
use blindrelay_proto::{Incarnation, Instant, VerifyingKey};

use super::*;

/// Delivers all frames of `sender`, and returns the events of `receiver`.
fn deliver_frames(sender: &mut Chat, receiver: &mut Chat) -> Vec<ChatEvent> {
    while let Some((_, OutgoingFrame { frame, description, .. })) = sender.peek_frame() {
        let position = Position::new(Incarnation { number: 0, signing_key: VerifyingKey([0; 32]) }, 0);
        let received = ReceivedFrame {
            frame,
            description,
            rendition: 0,
            position,
            timestamp_ms: 0,
            is_reliable: true,
            expiry: Instant::MAX,
        };
        assert!(is_chat_frame(&received));
        receiver.handle_frame(&received);
        sender.pop_frame();
    }
    std::iter::from_fn(|| receiver.poll_event()).collect()
}

/// Returns a sender and a receiver that has accepted a file of `length` bytes, and the file's identifier at each.
fn start_file(length: u64) -> (Chat, Chat, ItemId, ItemId) {
    let (mut sender, mut receiver) = (Chat::default(), Chat::default());
    let sent_id = sender.offer_file("notes.pdf", length).unwrap();
    let received_id = ItemId(sent_id.0 + 1);
    let offer = ChatEvent::FileOffered { id: received_id, name: "notes.pdf".to_owned(), length };
    assert_eq!(deliver_frames(&mut sender, &mut receiver), [offer]);
    assert_eq!(sender.get_file_request(), None);
    receiver.accept_file(received_id);
    deliver_frames(&mut receiver, &mut sender);
    (sender, receiver, sent_id, received_id)
}

#[test]
fn text_is_confirmed_or_fails_with_the_call() {
    let (mut sender, mut receiver) = (Chat::default(), Chat::default());
    let id = sender.send_text("<b>é".to_owned()).unwrap();
    assert!(
        matches!(&deliver_frames(&mut sender, &mut receiver)[..], [ChatEvent::Text { text, .. }] if text == "<b>é")
    );
    assert_eq!(deliver_frames(&mut receiver, &mut sender), []);
    receiver.confirm_text(ItemId(id.0 + 1));
    assert_eq!(deliver_frames(&mut receiver, &mut sender), [ChatEvent::Completed { id }]);
    let id = sender.send_text("to a full disk".to_owned()).unwrap();
    deliver_frames(&mut sender, &mut receiver);
    receiver.reject_text(ItemId(id.0 + 1));
    let failure = ChatEvent::Failed { id, failure: ChatFailure::PeerCancelled };
    assert_eq!(deliver_frames(&mut receiver, &mut sender), [failure]);
    let id = sender.send_text("for the first caller".to_owned()).unwrap();
    sender.end_call();
    assert_eq!(sender.poll_event(), Some(ChatEvent::Failed { id, failure: ChatFailure::CallEnded }));
    assert!(sender.peek_frame().is_none());
}

#[test]
fn confirmation_of_an_earlier_text_does_not_confirm_that_of_a_restarted_sender() {
    let (mut receiver, mut senders) = (Chat::default(), [Chat::default(), Chat::default()]);
    let [_, id] = senders.each_mut().map(|sender| {
        let id = sender.send_text("text".to_owned()).unwrap();
        deliver_frames(sender, &mut receiver);
        id
    });
    for expected in [vec![], vec![ChatEvent::Completed { id }]] {
        receiver.confirm_text(ItemId(id.0 + 1));
        assert_eq!(deliver_frames(&mut receiver, &mut senders[1]), expected);
    }
}

#[test]
fn file_arrives_whole_within_the_window() {
    for length in [0, 1, CHUNK_LENGTH as u64, 3 * WINDOW_LENGTH + 5] {
        let contents = Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
        let (mut sender, mut receiver, sent_id, received_id) = start_file(length);
        let mut received = Vec::new();
        while sender.files.contains_key(&sent_id) {
            if let Some((id, range)) = sender.get_file_request() {
                assert!(range.end - range.start <= WINDOW_LENGTH);
                sender.write_file(id, contents.slice(range.start as usize..range.end as usize));
                assert_eq!(sender.get_file_request(), None);
            }
            for event in deliver_frames(&mut sender, &mut receiver) {
                match event {
                    ChatEvent::FileData { bytes, .. } => received.extend(bytes),
                    ChatEvent::FileVerified { .. } => receiver.confirm_file(received_id),
                    event => assert!(matches!(event, ChatEvent::Progress { .. }), "{event:?}"),
                }
            }
            let events = deliver_frames(&mut receiver, &mut sender);
            assert_eq!(events.contains(&ChatEvent::Completed { id: sent_id }), received.len() as u64 == length);
        }
        assert_eq!(received, contents);
    }
}

#[test]
fn altered_missing_or_surplus_bytes_fail_at_both_parties() {
    for replacement in [&b"abd"[..], b"ab", b"abcd", b""] {
        let (mut sender, mut receiver, sent_id, received_id) = start_file(3);
        sender.write_file(sent_id, "abc".into());
        sender.outbox[0].body = Body::Chunk(replacement.into());
        let events = deliver_frames(&mut sender, &mut receiver);
        assert_eq!(events.last(), Some(&ChatEvent::Failed { id: received_id, failure: ChatFailure::Damaged }));
        let failure = ChatEvent::Failed { id: sent_id, failure: ChatFailure::PeerCancelled };
        assert_eq!(deliver_frames(&mut receiver, &mut sender), [failure]);
    }
}

#[test]
fn bytes_of_a_file_that_was_not_accepted_are_refused() {
    let (mut sender, mut receiver) = (Chat::default(), Chat::default());
    let id = sender.offer_file("a", 1).unwrap();
    sender.queue_message(id, Body::Chunk("a".into()));
    let events = deliver_frames(&mut sender, &mut receiver);
    assert!(matches!(events[..], [ChatEvent::FileOffered { .. }, ChatEvent::Failed { .. }]), "{events:?}");
}

#[test]
fn limits_apply_to_both_directions() {
    let (mut sender, mut receiver) = (Chat::default(), Chat::default());
    assert_eq!(sender.send_text("a".repeat(MAX_TEXT_LENGTH + 1)), Err(ChatError::TextTooLong));
    assert_eq!(sender.offer_file("a", MAX_FILE_LENGTH + 1), Err(ChatError::FileTooLarge));
    for index in 0..100 {
        let length = if index == 0 { MAX_FILE_LENGTH + 1 } else { 1 };
        sender.queue_message(ItemId(2 * index), Body::Offer { name: "a".to_owned(), length });
    }
    let events = deliver_frames(&mut sender, &mut receiver);
    assert_eq!(events.len(), MAX_FILE_COUNT);
    assert!(events.iter().all(|event| matches!(event, ChatEvent::FileOffered { length: 1, .. })));
}

#[test]
fn files_beyond_the_limit_are_offered_as_earlier_ones_end() {
    let (mut sender, mut receiver) = (Chat::default(), Chat::default());
    let ids = Vec::from_iter((0..MAX_FILE_COUNT + 4).map(|index| sender.offer_file(&index.to_string(), 1).unwrap()));
    assert_eq!(deliver_frames(&mut sender, &mut receiver).len(), MAX_FILE_COUNT);
    sender.cancel_file(ids[MAX_FILE_COUNT]);
    sender.cancel_file(ids[0]);
    receiver.cancel_file(ItemId(ids[1].0 + 1));
    assert_eq!(deliver_frames(&mut receiver, &mut sender).len(), 3);
    let offered_names = deliver_frames(&mut sender, &mut receiver).into_iter().filter_map(|event| match event {
        ChatEvent::FileOffered { name, .. } => Some(name),
        _ => None,
    });
    assert_eq!(Vec::from_iter(offered_names), ["17", "18"]);
    sender.end_call();
    let last_event = std::iter::from_fn(|| sender.poll_event()).last();
    assert_eq!(last_event, Some(ChatEvent::Failed { id: ids[MAX_FILE_COUNT + 3], failure: ChatFailure::CallEnded }));
}

#[test]
fn late_cancellation_reports_what_the_receiver_has() {
    for (is_overtaking, is_confirmed) in [(true, false), (false, false), (false, true)] {
        let (mut sender, mut receiver, sent_id, received_id) = start_file(3);
        sender.write_file(sent_id, "abc".into());
        let mut in_flight = Chat { outbox: std::mem::take(&mut sender.outbox), ..Chat::default() };
        sender.cancel_file(sent_id);
        if is_overtaking {
            deliver_frames(&mut sender, &mut receiver);
        }
        deliver_frames(&mut in_flight, &mut receiver);
        if is_confirmed {
            receiver.confirm_file(received_id);
        }
        deliver_frames(&mut sender, &mut receiver);
        let mut events = deliver_frames(&mut receiver, &mut sender);
        events.retain(|event| !matches!(event, ChatEvent::Progress { .. }));
        let failure = ChatEvent::Failed { id: sent_id, failure: ChatFailure::Cancelled };
        assert_eq!(events, [if is_confirmed { ChatEvent::Completed { id: sent_id } } else { failure }]);
        assert!(receiver.files.is_empty() && sender.peek_frame().is_none());
    }
}

#[test]
fn aborted_file_is_not_reported_as_declined() {
    let (mut sender, mut receiver, sent_id, received_id) = start_file(3);
    receiver.abort_file(received_id);
    let failure = ChatEvent::Failed { id: sent_id, failure: ChatFailure::PeerFailed };
    assert_eq!(deliver_frames(&mut receiver, &mut sender), [failure]);
}

#[test]
fn file_name_is_one_visible_component() {
    for (name, expected) in [
        ("../../.ssh/config", "_.._.ssh_config"),
        ("photo\u{202e}gpj.exe", "photo_gpj.exe"),
        ("\x1b[2Jé.txt", "_[2Jé.txt"),
        ("..", "file"),
        (&format!("{}.pdf", "é".repeat(500)), &format!("{}.pdf", "é".repeat(98))),
    ] {
        assert_eq!(sanitize_file_name(name), expected);
    }
}

#[test]
fn vp8_needs_the_permission_of_the_current_call() {
    for accepts_vp8 in [false, true] {
        let (mut sender, mut receiver) = (Chat::default(), Chat { accepts_vp8, ..Chat::default() });
        assert!(!sender.request_vp8());
        deliver_frames(&mut sender, &mut receiver);
        deliver_frames(&mut receiver, &mut sender);
        assert_eq!((sender.request_vp8(), sender.peek_frame().is_some()), (accepts_vp8, false));
        sender.end_call();
        assert!(!sender.request_vp8());
    }
}
