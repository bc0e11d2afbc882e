# The faults of the pages in 0.4.0

Models that used the pages reported these faults. A later check went through all of them in the code, and looked for a test of each. Every one is fixed.
The tests are in `player/tests`, named here by their file and their first words, or else in Rust.

## The call page and the desk

| | Fault | Fix | Test |
| --- | --- | --- | --- |
| 1 | A shared screen shows other sources | [Hidden by default](bug-shared-screen-shows-desk.md) | `call-screen`: a shared screen shows no name |
| 2, 15 | A new link calls the previous reporter, or shows that conversation | [State goes with its invite](bug-page-state-outlives-conversation.md) | `call-conversation`: a new link ends the call |
| 3, 5, 9 | A waiting source is unmuted, listed as missed, or dropped | The same | `call-conversation`: sources that wait for a closed desk |
| 4, 14 | A late Hang up declines the next source; a double click cancels a file | [The click guard](bug-click-hits-replaced-button.md) | `call-clicks`: a late Hang up |
| 6, 7 | A double click revives an invite; a backup is empty | The same, and it holds all invites | `call-clicks`: a backup has the unconfirmed invites |
| 8 | A waiting caller ends a call at a gap of 2 s | [Only its own invite can](bug-waiting-caller-ends-call.md) | Named there |
| 10, 11a | Files vanish beyond 16, or after a failed download | [Outcomes of the chat](bug-chat-reports-wrong-outcome.md) | `call-conversation`: every selected file |
| 11b | "Delivered" while the desk leaves | The same | `call-conversation`: a message is not delivered |
| 12 | Call stays dead after one failed request | A new audio context | `call-conversation`: Call works again |
| 13 | Buttons cover "Accept without microphone" | They wrap | `call-clicks`: no control covers |
| 16 | A second caller is out of view | It is above the picture, with a tone | `call-clicks`: on a phone. No test hears the tone |
| 17 | Wrong states of files and messages | [Outcomes of the chat](bug-chat-reports-wrong-outcome.md) | Named there. None fills a browser's storage, or times a first message with the hang-up |
| 18 | "Your microphone and camera are off"; "Reconnecting" for good | They follow the state | `call-conversation`: sources that wait; a source whose desk has crashed |
| 18 | A revoked link stays shown; a double Create link; "Valid until" after the expiry | The same | `call-clicks`: a backup has the unconfirmed invites |
| 18 | A locked tab is called open; a cancelled picker's notice stays | A second lock; a timeout | `desk`: the desk stores only ciphertext; a denied, missing or unplugged device |
| 18 | A trial's link does nothing, and its revocation is "for good" | A reload; its own text | `call`: the two links of `dev` |

## The studio

| | Fault | Fix | Test |
| --- | --- | --- | --- |
| 1 | A share broadcasts the off-air guest, or shows a guest the questions | [Hidden by default](bug-studio-shares-off-air-content.md) | `studio-guest`: a shared screen shows nothing |
| 2, 3 | A crash undoes Mute and End, and loses questions | [Strict transactions](bug-studio-crash-loses-state.md) | `studio-crash`: a killed browser; without free storage |
| 4, 10 | A second click leaves the guest on air; "You are on air" after the studio has gone | [Fixed cells](bug-studio-controls-and-leftovers.md); a text for the interruption | `studio-guest`: a second click |
| 5 | A waiting colleague takes over | [Only after an end](bug-waiting-studio-takes-over.md) | `studio-broadcast`: a waiting studio starts |
| 6, 12 | An announcement is not shown, or has an old question or picture | Each incarnation resets the page | `studio-broadcast`: an announcement after an interruption |
| 6, 7 | "Ended", "Sent" and "good" during an outage | [They await receipts](bug-studio-claims-remote-results.md) | `studio-broadcast`: during an outage |
| 8 | Mute asker and a share delete questions | Neither does | `studio-broadcast`: muting an asker; `studio-guest`: a shared screen |
| 9 | The next guest gets the last one's chat | It goes with the invite | `studio-guest`: the next guest |
| 11 | A reload forgets the speaker | It is stored | `call-audio`: a reloaded studio |
| 13 | Removing the credential leaves the session | A reload | `studio-crash`: removing the credential |
| 15 | False texts about the start time, the sound and a muted asker | They follow the state | `studio-broadcast`: an announcement; `studio-crash`: a killed browser; `muted_asker_is_refused_until_it_is_unmuted` |
| 16 | Captions cover the picture or the end | A limit of 200 characters; an end clears them | `viewer-units`: a long caption; `studio-broadcast`: during an outage |
| 16 | A reload hangs up on an announced studio's guest, loses a title, or counts a viewer twice; a refused Lock drops the key; "1 more are" | [Leftovers](bug-studio-controls-and-leftovers.md) | `studio-guest`: the next guest; three tests of `studio-broadcast`; `studio`: a question behind a full list |

Number 14 was withdrawn.

## The player

| | Fault | Fix | Test |
| --- | --- | --- | --- |
| 1, 7 | An expired short link is "unknown"; a valid one stays so | [States and layout](bug-player-states-and-layout.md) | `player`: a short link plays |
| 2 | An ended broadcast's title and question return | [False titles](bug-false-titles-and-question-states.md) | `info_of_an_earlier_broadcast_is_cleared_before_the_first_frame_of_the_next`, `outage_does_not_change_the_info` |
| 3, 4 | A dropped question is "queued"; a question squeezes the picture | States and layout | `audience`: a question leaves the picture its size |
| 5 | Stale texts about an announcement, a pause, a question and a caption | Both | `studio-broadcast`: an announcement, during an outage; `start_time_is_withdrawn_when_a_broadcast_that_has_started_pauses`. None reopens closed questions |
| 6 | `dev` refuses short links | It reads the manifest again | `player`: the link and the ffmpeg command |
| 7 | `C` before the first caption; a link with `#top` | States and layout | Two tests of `states` |

## From bug reports of other projects

| | Fault | Fix | Test |
| --- | --- | --- | --- |
| 1 | Video freezes after a gap in the audio | [The clock skips it](bug-audio-gap-freezes-video.md) | `call-audio`: the audio clock |
| 2 | An unplugged speaker stops all sound | The default one takes over | `call-audio`: a desk whose chosen speaker |
| 3, 6 | As number 10 of the desk, and 11 of the studio | | |
| 4, 5 | A line of spaces or a `<` cuts a caption | [In the command](bug-captions-dropped-or-cut.md) | Named there |
| 7, 8 | The example site refuses international addresses and chunked events | [In the example](bug-example-site-requests.md) | Named there |
| | A withdrawn permission is called a disconnected device | [It is named](bug-missing-device-stays-chosen.md) | `desk`: a denied, missing or unplugged device |
| | A change of the audio format loses 0.2 s | [Both outputs overlap](bug-player-audio-gap-at-format-change.md) | `playback`: a change of the audio format |

The last was measured again with a PulseAudio monitor, over seven changes among 16, 22.05, 44.1 and 48 kHz and one, two and six channels. In three runs the longest gap was 42 ms, and a restart of the encoder without a change left 30 ms.

Two remarks of those reports are deliberate, and stay: a file name above 200 bytes keeps its end, which has the extension, and a leading dot is removed, so that no received file is hidden.
