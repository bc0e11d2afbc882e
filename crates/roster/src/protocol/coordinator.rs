//! An administrator's reads, issues and removals: cut or merged into batches, which run concurrently.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Delegated, Instant, Signer, StreamId, SubscriberId};

use super::operation::{BatchOperation, Kind, Stage, Transition};
use super::write::Round;
use crate::message::{
    Batch, BootId, Entry, MAX_BATCH_ENTRY_COUNT, MembershipHash, PeerBoots, Refusal, RegisterValues, Request, Update,
    WriteTag,
};
use crate::register::Register;
use crate::tables::{FieldKeys, can_write, get_field_key};

const MAX_PENDING_REQUEST_COUNT: usize = 1 << 20;
/// The limits on operations in flight. Requests beyond them wait, and are merged into larger batches.
const MAX_OPERATION_COUNT: usize = 256;
const MAX_IN_FLIGHT_ENTRY_COUNT: usize = 16 * MAX_BATCH_ENTRY_COUNT;
/// A request for at most this many subscribers is exempt from `MAX_IN_FLIGHT_ENTRY_COUNT`, so that no import delays it.
const MAX_SHORT_REQUEST_ENTRY_COUNT: usize = 64;
/// A short request that writes waits for the first round of an operation of its class, for at most this long after that
/// has started. So a burst of requests shares signatures and messages, the more the slower the nodes answer.
const MAX_COALESCING_DELAY: Duration = Duration::from_millis(100);
/// A client that may not write a register back repeats its read at this interval until the nodes agree.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Names a request of one [`AdminNode`](crate::AdminNode).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Why a request is not confirmed. A removal that is not confirmed may still take effect, and may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RequestError {
    /// No majority answered in time.
    #[error("not confirmed: no majority of the {node_count} roster nodes answered within {timeout:.1?}")]
    Timeout {
        /// The size of the roster.
        node_count: usize,
        /// How long the request made no progress.
        timeout: Duration,
    },
    /// So many nodes refuse that no majority is left.
    #[error("not confirmed: {0}")]
    Refused(Refusal),
}

/// The end of a request, with the registers that it read, or for a removal those that it wrote.
pub type Outcome = (RequestId, Result<(Kind, Vec<Register>), RequestError>);

/// Requests of one class can share an operation.
#[derive(Clone, Copy, PartialEq, Eq)]
struct RequestClass {
    kind: Kind,
    channel: StreamId,
    /// With a value, the subscribers are members, and the keys are those of this field.
    field: Option<u8>,
    /// Whether the supplied registers may use the reserve for removals, which a batch with any other may not.
    uses_reserve: bool,
}

struct PendingRequest {
    class: RequestClass,
    /// Each with its index in `registers`. They are sorted, so that a node walks its B-trees in order, and learns
    /// nothing about the order of the names.
    subscribers: Vec<(SubscriberId, usize)>,
    /// Minimum values of the registers.
    min_registers: Vec<Register>,
    registers: Vec<Register>,
    /// The number of leading `subscribers` that are part of an operation.
    started_count: usize,
    finished_count: usize,
    timeout: Duration,
    deadline: Instant,
}

/// The request of the first round of a stage.
enum StageRequest {
    Read,
    Prepare(Box<Delegated<Batch>>),
    Write(Box<Delegated<Batch>>),
}

/// One batch, made of ranges of the subscribers of requests.
struct Operation {
    class: RequestClass,
    /// Until when new requests of `class` are deferred. `None` after the first round, and for a read, which is unsigned.
    coalescing_end: Option<Instant>,
    /// The origin of the keys of `batch`, if `class` has a field.
    field_keys: Option<FieldKeys>,
    parts: Vec<(RequestId, Range<usize>)>,
    batch: BatchOperation,
    request: StageRequest,
    /// No request is sent before this time.
    retry_time: Option<Instant>,
    /// Whether this repeats a read, which is no progress.
    is_repetition: bool,
    /// When a message of the operation, or one that it waits behind, last advanced.
    progress_time: Instant,
}

impl Operation {
    /// Queues the requests that are due.
    fn send_requests(&mut self, operation: u64, output: &mut VecDeque<(usize, Request)>) {
        while self.retry_time.is_none()
            && let Some((slot, round, nonce)) = self.batch.quorum.poll_round()
        {
            let tag = WriteTag { operation, nonce };
            let request = match &self.request {
                _ if round == Round::Confirm => Request::Confirm { tag },
                StageRequest::Read => {
                    Request::Read { tag, channel: self.class.channel, subscribers: self.batch.subscribers.clone() }
                }
                StageRequest::Prepare(batch) => Request::Prepare { tag, batch: batch.clone() },
                StageRequest::Write(batch) => Request::Write { tag, batch: batch.clone() },
            };
            output.push_back((slot, request));
        }
    }
}

pub struct Coordinator {
    signer: Signer,
    membership: MembershipHash,
    node_count: usize,
    pub timeout: Duration,
    requests: BTreeMap<RequestId, PendingRequest>,
    deadlines: BTreeSet<(Instant, RequestId)>,
    /// The requests with subscribers that are not part of an operation yet.
    waiting: BTreeSet<RequestId>,
    /// The requests that join `waiting` at `release_time`, or when the first round of an operation ends.
    deferred: Vec<RequestId>,
    release_time: Option<Instant>,
    operations: BTreeMap<u64, Operation>,
    next_operation: u64,
    /// The latest progress of any operation, which is also that of the `waiting` requests.
    progress_time: Instant,
    /// Whether `deadlines` may lack some progress.
    has_new_progress: bool,
    output: VecDeque<(usize, Request)>,
    outcomes: VecDeque<Outcome>,
}

impl Coordinator {
    pub fn new(signer: Signer, membership: MembershipHash, node_count: usize, timeout: Duration) -> Self {
        Self {
            signer,
            membership,
            node_count,
            timeout,
            requests: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            waiting: BTreeSet::new(),
            deferred: Vec::new(),
            release_time: None,
            operations: BTreeMap::new(),
            next_operation: 0,
            progress_time: Instant::ZERO,
            has_new_progress: false,
            output: VecDeque::new(),
            outcomes: VecDeque::new(),
        }
    }

    /// Starts all pending requests over with another membership.
    pub fn set_membership(&mut self, membership: MembershipHash, node_count: usize) {
        self.extend_deadlines();
        self.membership = membership;
        self.node_count = node_count;
        self.release_deferred_requests();
        self.operations.clear();
        self.output.clear();
        for request in self.requests.values_mut() {
            request.started_count = 0;
            request.finished_count = 0;
        }
        self.waiting = self.requests.keys().copied().collect();
    }

    /// Starts a request for the subscribers of `entries`, whose registers are minimum values.
    pub fn start_request(&mut self, now: Instant, id: RequestId, kind: Kind, channel: StreamId, entries: Vec<Entry>) {
        let uses_reserve = entries.iter().all(|(_, register)| register.state.requires_readmission());
        self.insert_request(now, id, RequestClass { kind, channel, field: None, uses_reserve }, entries);
    }

    /// Starts a read of the key of `field` for each of `members`.
    pub fn start_field_read(
        &mut self,
        now: Instant,
        id: RequestId,
        channel: StreamId,
        field: u8,
        members: Vec<SubscriberId>,
    ) {
        let class = RequestClass { kind: Kind::Read, channel, field: Some(field), uses_reserve: false };
        self.insert_request(now, id, class, members.into_iter().map(|member| (member, Register::default())).collect());
    }

    fn insert_request(&mut self, now: Instant, id: RequestId, class: RequestClass, entries: Vec<Entry>) {
        let (subscribers, min_registers): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        if subscribers.is_empty() {
            return self.outcomes.push_back((id, Ok((class.kind, Vec::new()))));
        }
        if self.requests.len() >= MAX_PENDING_REQUEST_COUNT {
            return self.outcomes.push_back((id, Err(RequestError::Refused(Refusal::Busy))));
        }
        let registers = vec![Register::default(); subscribers.len()];
        let mut subscribers: Vec<_> = subscribers.into_iter().zip(0..).collect();
        subscribers.sort_unstable();
        let deadline = now + self.timeout;
        let is_short = subscribers.len() <= MAX_SHORT_REQUEST_ENTRY_COUNT;
        let request = PendingRequest {
            class,
            subscribers,
            min_registers,
            registers,
            started_count: 0,
            finished_count: 0,
            timeout: self.timeout,
            deadline,
        };
        self.requests.insert(id, request);
        self.deadlines.insert((deadline, id));
        let is_entry_limit_reached = self.is_entry_limit_reached();
        if let Some(time) = self.find_coalescing_end(now, class).filter(|_| is_short && !is_entry_limit_reached) {
            self.release_time = find_earliest([self.release_time, Some(time)]);
            return self.deferred.push(id);
        }
        self.waiting.insert(id);
        if is_short && self.operations.len() < MAX_OPERATION_COUNT / 2 && is_entry_limit_reached {
            self.start_operation(now, id);
        }
    }

    /// Returns the latest time until which a new request of `class` is deferred, if it is.
    fn find_coalescing_end(&self, now: Instant, class: RequestClass) -> Option<Instant> {
        let operations = self.operations.values().filter(|operation| operation.class == class);
        operations.filter_map(|operation| operation.coalescing_end).max().filter(|end| *end > now)
    }

    fn release_deferred_requests(&mut self) {
        self.release_time = None;
        self.waiting.extend(self.deferred.drain(..).filter(|id| self.requests.contains_key(id)));
    }

    /// Reports that the request of `operation` has advanced in a send queue at `time`.
    pub fn record_send_progress(&mut self, time: Instant, operation: u64) {
        self.record_progress(time, operation..=operation, |_| true);
    }

    /// Reports that a part of a long reply has arrived at `time`. The reply to each read is that one, or follows it.
    pub fn record_receive_progress(&mut self, time: Instant) {
        self.record_progress(time, 0..=u64::MAX, |operation| matches!(operation.request, StageRequest::Read));
    }

    fn record_progress(&mut self, time: Instant, ids: RangeInclusive<u64>, is_affected: fn(&Operation) -> bool) {
        for (_, operation) in self.operations.range_mut(ids) {
            if !operation.is_repetition && time > operation.progress_time && is_affected(operation) {
                operation.progress_time = time;
                (self.progress_time, self.has_new_progress) = (self.progress_time.max(time), true);
            }
        }
    }

    /// Applies the recorded progress to `deadlines`. This visits every request, so it is deferred until one is due.
    fn extend_deadlines(&mut self) {
        if !std::mem::take(&mut self.has_new_progress) {
            return;
        }
        let operations = self.operations.values();
        let started =
            operations.flat_map(|operation| operation.parts.iter().map(|(id, _)| (*id, operation.progress_time)));
        for (id, progress_time) in started.chain(self.waiting.iter().map(|id| (*id, self.progress_time))) {
            if let Some(request) = self.requests.get_mut(&id)
                && request.deadline < progress_time + request.timeout
            {
                self.deadlines.remove(&(request.deadline, id));
                request.deadline = progress_time + request.timeout;
                self.deadlines.insert((request.deadline, id));
            }
        }
    }

    /// Fails the requests that are overdue, and starts operations for those that wait.
    pub fn advance(&mut self, now: Instant) {
        if self.deadlines.first().is_some_and(|(deadline, _)| *deadline <= now) {
            self.extend_deadlines();
        }
        let node_count = self.node_count;
        let overdue = self.deadlines.iter().take_while(|(deadline, _)| *deadline <= now).map(|(_, id)| *id).collect();
        self.fail_requests(overdue, |request| RequestError::Timeout { node_count, timeout: request.timeout });
        for (id, operation) in &mut self.operations {
            if operation.retry_time.take_if(|time| *time <= now).is_some() {
                operation.send_requests(*id, &mut self.output);
            }
        }
        if self.release_time.is_some_and(|time| time <= now) {
            self.release_deferred_requests();
        }
        while self.can_start_operation()
            && let Some(&id) = self.waiting.first()
        {
            self.start_operation(now, id);
        }
    }

    fn can_start_operation(&self) -> bool {
        !self.waiting.is_empty() && self.operations.len() < MAX_OPERATION_COUNT && !self.is_entry_limit_reached()
    }

    fn is_entry_limit_reached(&self) -> bool {
        self.operations.values().map(|operation| operation.batch.subscribers.len()).sum::<usize>()
            >= MAX_IN_FLIGHT_ENTRY_COUNT
    }

    /// Makes one operation of the waiting requests from `first_id` that have its class.
    fn start_operation(&mut self, now: Instant, first_id: RequestId) {
        let class = self.requests[&first_id].class;
        let (mut parts, mut entry_count, mut started_ids) = (Vec::new(), 0, Vec::new());
        for &id in self.waiting.range(first_id..).take(MAX_BATCH_ENTRY_COUNT) {
            let Some(request) = self.requests.get_mut(&id).filter(|request| request.class == class) else { continue };
            let start = request.started_count;
            request.started_count = request.subscribers.len().min(start + MAX_BATCH_ENTRY_COUNT - entry_count);
            entry_count += request.started_count - start;
            parts.push((id, start..request.started_count));
            if request.started_count == request.subscribers.len() {
                started_ids.push(id);
            }
            if entry_count == MAX_BATCH_ENTRY_COUNT {
                break;
            }
        }
        started_ids.iter().for_each(|id| _ = self.waiting.remove(id));
        self.start_parts(now, class, parts);
    }

    /// Makes one operation of `parts`, whose requests are pending.
    fn start_parts(&mut self, now: Instant, class: RequestClass, parts: Vec<(RequestId, Range<usize>)>) {
        let mut subscribers = Vec::new();
        for (id, range) in &parts {
            let request = &self.requests[id];
            let part = request.subscribers[range.clone()].iter();
            subscribers.extend(part.map(|(subscriber, index)| (*subscriber, request.min_registers[*index])));
        }
        let field_keys = class.field.map(|field| {
            let replace_member = |(key, _): &mut Entry| std::mem::replace(key, get_field_key(&key.0, field));
            FieldKeys { field, members: subscribers.iter_mut().map(replace_member).collect() }
        });
        let (batch, stage) = BatchOperation::new(class.kind, subscribers, self.node_count);
        let operation = Operation {
            class,
            coalescing_end: (!matches!(class.kind, Kind::Read | Kind::Peek)).then(|| now + MAX_COALESCING_DELAY),
            field_keys,
            parts,
            batch,
            request: StageRequest::Read,
            retry_time: None,
            is_repetition: false,
            progress_time: self.progress_time,
        };
        self.start_stage(operation, stage);
    }

    /// Gives `operation` a new ID, so that replies to its earlier stages are ignored.
    fn start_stage(&mut self, mut operation: Operation, stage: Stage) {
        let sign_batch = |entries| {
            let update = Update::Subscribers(entries);
            Box::new(self.signer.sign(Batch { membership: self.membership, channel: operation.class.channel, update }))
        };
        operation.request = match stage {
            Stage::Read => StageRequest::Read,
            Stage::Prepare(entries) => StageRequest::Prepare(sign_batch(entries)),
            Stage::Write(entries) => StageRequest::Write(sign_batch(entries)),
        };
        operation.send_requests(self.next_operation, &mut self.output);
        self.operations.insert(self.next_operation, operation);
        self.next_operation += 1;
    }

    /// Reports that the node in `slot` may have missed the requests so far.
    pub fn handle_connection(&mut self, slot: usize) {
        for (id, operation) in &mut self.operations {
            operation.batch.quorum.handle_connection(slot);
            operation.send_requests(*id, &mut self.output);
        }
    }

    pub fn handle_registers(&mut self, now: Instant, slot: usize, tag: WriteTag, values: RegisterValues) {
        self.update_operation(now, tag.operation, |batch| batch.handle_registers(slot, tag.nonce, values));
    }

    pub fn record_peer_boots(&mut self, slot: usize, tag: WriteTag, boot: BootId, peer_boots: PeerBoots) {
        if let Some(operation) = self.operations.get_mut(&tag.operation) {
            operation.batch.quorum.record_peer_boots(slot, boot, peer_boots);
        }
    }

    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        slot: usize,
        tag: WriteTag,
        result: Result<BootId, Refusal>,
    ) {
        self.update_operation(now, tag.operation, |batch| batch.handle_acknowledgement(slot, tag.nonce, result));
    }

    fn update_operation(
        &mut self,
        now: Instant,
        id: u64,
        handle_reply: impl FnOnce(&mut BatchOperation) -> Option<Transition>,
    ) {
        let Some(mut operation) = self.operations.remove(&id) else { return };
        let had_first_round = operation.batch.quorum.has_first_round();
        let transition = handle_reply(&mut operation.batch);
        // A removal takes at least three rounds, which together may outlast the timeout on a congested path.
        let has_ended_round = transition.is_some() || (!had_first_round && operation.batch.quorum.has_first_round());
        if has_ended_round && !operation.is_repetition {
            operation.progress_time = now;
            (self.progress_time, self.has_new_progress) = (now, true);
        }
        if has_ended_round && operation.coalescing_end.take().is_some() {
            self.release_deferred_requests();
        }
        match transition {
            None => {
                operation.send_requests(id, &mut self.output);
                self.operations.insert(id, operation);
            }
            Some(Transition::Start(_))
                if operation.batch.kind == Kind::Read
                    && !can_write(self.signer.credential.get_unverified(), operation.class.channel) =>
            {
                let (batch, stage) = operation.batch.create_repetition();
                let retry_time = Some(now + READ_RETRY_INTERVAL);
                self.start_stage(Operation { batch, retry_time, is_repetition: true, ..operation }, stage);
            }
            Some(Transition::Start(stage)) => self.start_stage(operation, stage),
            Some(Transition::Finish) => self.finish_operation(now, operation),
            // A full roster may have room for some of the requests, and always for a recorded subscriber's removal.
            Some(Transition::Fail(Refusal::Full)) if operation.parts.len() > 1 => {
                operation.parts.retain(|(id, _)| self.requests.contains_key(id));
                for parts in operation.parts.chunks(operation.parts.len().div_ceil(2).max(1)) {
                    self.start_parts(now, operation.class, parts.to_vec());
                }
            }
            Some(Transition::Fail(refusal)) => {
                let ids = operation.parts.iter().map(|(id, _)| *id).collect();
                self.fail_requests(ids, |_| RequestError::Refused(refusal));
            }
        }
    }

    fn finish_operation(&mut self, now: Instant, Operation { parts, batch, .. }: Operation) {
        (self.progress_time, self.has_new_progress) = (now, true);
        let (kind, mut registers) = (batch.kind, batch.iterate_results());
        for (id, range) in parts {
            let results: Vec<_> = registers.by_ref().take(range.len()).collect();
            let Some(request) = self.requests.get_mut(&id) else { continue };
            request.finished_count += range.len();
            for ((_, index), register) in request.subscribers[range].iter().zip(results) {
                request.registers[*index] = register;
            }
            self.deadlines.remove(&(request.deadline, id));
            if request.finished_count < request.subscribers.len() {
                request.deadline = now + request.timeout;
                self.deadlines.insert((request.deadline, id));
            } else {
                self.outcomes.extend(self.requests.remove(&id).map(|request| (id, Ok((kind, request.registers)))));
            }
        }
    }

    pub fn fail_all_requests(&mut self, error: RequestError) {
        self.fail_requests(self.requests.keys().copied().collect(), |_| error);
    }

    fn fail_requests(&mut self, ids: Vec<RequestId>, get_error: impl Fn(&PendingRequest) -> RequestError) {
        if ids.is_empty() {
            return;
        }
        for id in ids {
            let Some(request) = self.requests.remove(&id) else { continue };
            self.deadlines.remove(&(request.deadline, id));
            self.waiting.remove(&id);
            self.outcomes.push_back((id, Err(get_error(&request))));
        }
        self.operations.retain(|_, operation| operation.parts.iter().any(|(id, _)| self.requests.contains_key(id)));
    }

    pub fn poll_request(&mut self) -> Option<(usize, Request)> {
        self.output.pop_front()
    }

    /// Returns the origin of the keys of `request`, if it is the read of a field.
    pub fn get_field_keys(&self, request: &Request) -> Option<&FieldKeys> {
        let Request::Read { tag, .. } = request else { return None };
        self.operations.get(&tag.operation)?.field_keys.as_ref()
    }

    pub fn poll_outcome(&mut self) -> Option<Outcome> {
        self.outcomes.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        if self.can_start_operation() {
            return Some(Instant::ZERO);
        }
        let retry_times = self.operations.values().map(|operation| operation.retry_time);
        find_earliest(retry_times.chain([self.release_time, self.deadlines.first().map(|(deadline, _)| *deadline)]))
    }
}
