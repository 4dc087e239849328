//! Framing, over streams that deliver bytes in awkward pieces or deliver nonsense.

use std::{collections::BTreeMap, io::ErrorKind};

use futures::{FutureExt, executor::block_on};
use proptest::{collection::vec, prelude::*};
use tailbound_transport::{FrameReader, FrameWriter, MAX_FRAME_BYTES};

type Message = (u64, Option<String>, Vec<BTreeMap<u8, i32>>);

proptest! {
    /// Every `flush` and `recv` is cancelled the moment that it would wait.
    #[test]
    fn messages_survive_any_split_and_any_cancellation(
        messages in vec((any::<u64>(), vec(any::<u8>(), 0..3000)), 0..8),
        pipe_bytes in 1..5000usize,
    ) {
        let (near, far) = tokio::io::duplex(pipe_bytes);
        let (mut writer, mut reader) = (FrameWriter::new(near), FrameReader::new(far));
        let (mut unsent, mut received) = (messages.iter(), Vec::<(u64, Vec<u8>)>::new());
        while received.len() < messages.len() {
            if let Some(message) = unsent.next() {
                writer.queue(message).unwrap();
            }
            writer.flush().now_or_never().transpose().unwrap();
            received.extend(reader.recv().now_or_never().transpose().unwrap());
        }
        prop_assert_eq!(received, messages);
    }

    #[test]
    fn nonsense_ends_in_an_error(frames in vec((0..24u32, vec(prop_oneof![0..3u8, any::<u8>()], 0..24)), 0..4)) {
        let bytes: Vec<u8> = (frames.iter())
            .flat_map(|(length, body)| [&length.to_be_bytes()[..], body].concat())
            .collect();
        let mut reader = FrameReader::new(&bytes[..]);
        let error = (0..=bytes.len()).find_map(|_| block_on(reader.recv::<Message>()).err()).unwrap();
        prop_assert!(matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof));
    }
}

#[test]
fn an_oversized_message_is_neither_sent_nor_awaited() {
    let mut sent = Vec::new();
    let mut writer = FrameWriter::new(&mut sent);
    writer.queue(&1u8).unwrap();
    assert!(writer.queue(&"x".repeat(MAX_FRAME_BYTES)).is_err());
    block_on(writer.send(&2u8)).unwrap();
    assert_eq!(sent, [0, 0, 0, 1, 1, 0, 0, 0, 1, 2]);

    let error = block_on(FrameReader::new(&[0xff; 4][..]).recv::<u8>()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidData);
}

#[test]
fn a_message_of_a_later_release_is_passed_over() {
    #[derive(Debug, PartialEq, serde::Deserialize)]
    enum Older {
        Stop(u8),
    }
    let mut sent = Vec::new();
    let mut writer = FrameWriter::new(&mut sent);
    writer.queue(&Err::<u8, _>("its second variant")).unwrap();
    block_on(writer.send(&Ok::<u8, ()>(7))).unwrap();
    assert_eq!(block_on(FrameReader::new(&sent[..]).recv::<Older>()).unwrap(), Older::Stop(7));
}
