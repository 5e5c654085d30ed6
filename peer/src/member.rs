//! One AlephBFT member. In its favour, it has no disk or encryption, and its signatures take bytes but no time.

use std::sync::Arc;
use std::time::Duration;

use aleph_bft::{
    DataProvider, DelayConfig, FinalizationHandler, Index, Keychain, LocalIO, MultiKeychain, Network, NetworkData,
    NodeCount, NodeIndex, PartialMultisignature, Recipient, SignatureSet, Terminator,
};
use async_trait::async_trait;
use parity_scale_codec::{Decode, Encode};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// Stands for a transfer. Its 4 bytes are fewer than a real transfer takes.
pub type TransferIndex = u32;

type Signature = [u8; 64];
type Message = NetworkData<Blake3, Vec<TransferIndex>, Signature, SignatureSet<Signature>>;

pub enum Output {
    /// The member's next broadcast is a new unit.
    UnitStarted,
    Message(Recipient, Vec<u8>),
    Finalized(Vec<TransferIndex>),
}

/// The inputs of a running member, which stops when this is dropped.
pub struct Member {
    pub transfers: UnboundedSender<TransferIndex>,
    pub messages: UnboundedSender<Vec<u8>>,
    _exit: futures::channel::oneshot::Sender<()>,
}

impl Member {
    pub fn start(
        index: usize,
        member_count: usize,
        unit_delay: Duration,
        outputs: UnboundedSender<(usize, Output)>,
    ) -> Self {
        let keychain = FreeKeychain { index: index.into(), count: member_count.into() };
        let delays = DelayConfig {
            tick_interval: Duration::from_millis(5),
            unit_creation_delay: Arc::new(move |_| unit_delay),
            ..aleph_bft::default_delay_config()
        };
        let config = aleph_bft::create_config(keychain.count, keychain.index, 0, u16::MAX - 1, delays, Duration::ZERO)
            .expect("any schedule takes at least zero time");
        let (transfers, transfer_receiver) = unbounded_channel();
        let (messages, message_receiver) = unbounded_channel();
        let (exit, exit_receiver) = futures::channel::oneshot::channel();
        let sender = OutputSender { index, outputs };
        let io = LocalIO::new(
            TransferQueue(transfer_receiver, sender.clone()),
            sender.clone(),
            futures::io::sink(),
            futures::io::empty(),
        );
        let terminator = Terminator::create_root(exit_receiver, "member");
        let network = RadioPort(message_receiver, sender);
        tokio::spawn(aleph_bft::run_session(config, io, network, keychain, aleph_bft_mock::Spawner, terminator));
        Self { transfers, messages, _exit: exit }
    }
}

#[derive(Clone)]
struct OutputSender {
    index: usize,
    outputs: UnboundedSender<(usize, Output)>,
}

impl OutputSender {
    fn send_output(&self, output: Output) {
        // The receiver is gone only after the run has ended.
        let _ = self.outputs.send((self.index, output));
    }
}

impl FinalizationHandler<Vec<TransferIndex>> for OutputSender {
    fn data_finalized(&mut self, transfers: Vec<TransferIndex>) {
        self.send_output(Output::Finalized(transfers));
    }
}

struct TransferQueue(UnboundedReceiver<TransferIndex>, OutputSender);

#[async_trait]
impl DataProvider for TransferQueue {
    type Output = Vec<TransferIndex>;

    async fn get_data(&mut self) -> Option<Self::Output> {
        self.1.send_output(Output::UnitStarted);
        Some(std::iter::from_fn(|| self.0.try_recv().ok()).collect())
    }
}

struct RadioPort(UnboundedReceiver<Vec<u8>>, OutputSender);

#[async_trait]
impl Network<Message> for RadioPort {
    fn send(&self, message: Message, recipient: Recipient) {
        self.1.send_output(Output::Message(recipient, message.encode()));
    }

    async fn next_event(&mut self) -> Option<Message> {
        Message::decode(&mut self.0.recv().await?.as_slice()).ok()
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Blake3;

impl aleph_bft::Hasher for Blake3 {
    type Hash = [u8; 32];

    fn hash(bytes: &[u8]) -> Self::Hash {
        blake3::hash(bytes).into()
    }
}

#[derive(Clone, Copy)]
struct FreeKeychain {
    index: NodeIndex,
    count: NodeCount,
}

impl Index for FreeKeychain {
    fn index(&self) -> NodeIndex {
        self.index
    }
}

impl Keychain for FreeKeychain {
    type Signature = Signature;

    fn node_count(&self) -> NodeCount {
        self.count
    }

    fn sign(&self, _: &[u8]) -> Signature {
        [0; 64]
    }

    fn verify(&self, _: &[u8], _: &Signature, _: NodeIndex) -> bool {
        true
    }
}

impl MultiKeychain for FreeKeychain {
    type PartialMultisignature = SignatureSet<Signature>;

    fn bootstrap_multi(&self, signature: &Signature, index: NodeIndex) -> Self::PartialMultisignature {
        SignatureSet::with_size(self.count).add_signature(signature, index)
    }

    fn is_complete(&self, _: &[u8], signatures: &Self::PartialMultisignature) -> bool {
        signatures.iter().count() >= self.count.consensus_threshold().0
    }
}
