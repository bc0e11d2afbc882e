//! The rule for all received data, texts and questions: a receipt follows the successful write.
//!
//! A [`Receipt`] travels with its bytes to whatever writes them. Only the result of that write can issue it, so a
//! receipt that is dropped on any other path leaves its sender without a confirmation.

use blindrelay_client::FrameReceipt;
use tokio::sync::oneshot;

/// The confirmation that a sender gets once its bytes are written.
pub struct Receipt(Box<dyn FnOnce() + Send>);

impl Receipt {
    /// Returns a receipt that calls `handle_write` when it is issued, and a future that then gives `true`. The future gives
    /// `false` if the receipt is dropped instead.
    pub fn create_with_future(
        handle_write: impl FnOnce() + Send + 'static,
    ) -> (Self, impl Future<Output = bool> + Send + 'static) {
        let (sender, receiver) = oneshot::channel();
        let issue_receipt = move || {
            handle_write();
            let _ = sender.send(());
        };
        (Self(Box::new(issue_receipt)), async { receiver.await.is_ok() })
    }
}

impl From<FrameReceipt> for Receipt {
    fn from(receipt: FrameReceipt) -> Self {
        Self(Box::new(|| receipt.confirm()))
    }
}

/// Issues `receipts` if `write_result`, the result of writing all their bytes, is a success. Returns `write_result`.
pub fn issue_receipts<E>(write_result: Result<(), E>, receipts: impl IntoIterator<Item = Receipt>) -> Result<(), E> {
    write_result.inspect(|()| receipts.into_iter().for_each(|receipt| (receipt.0)()))
}
