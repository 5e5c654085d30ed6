//! The history of rosters, and the certificates that carry trust from each of them to the present one.
//!
//! A certificate takes 8 kB at 80 voters, and a busy group changes its roster every few seconds. So the store keeps
//! every [`RosterChange`], but drops a certificate once a later one is endorsed by all rosters that relied on it.

use std::ops::Range;

use huddle_ledger::select_chain;
use huddle_types::{Certificate, Epoch, Roster, RosterChange};
use serde::{Deserialize, Serialize};

use crate::database::Database;
use crate::{Direction, Result, Store, Table};

/// The certificate that ends each epoch, unless it was dropped.
const CERTIFICATES: Table<Epoch, Certificate> = Table::new("store.certificates");
/// The change that ends each epoch.
const CHANGES: Table<Epoch, RosterChange> = Table::new("store.roster_changes");
const MISSING_EPOCHS: Table<(), Range<Epoch>> = Table::new("store.missing_epochs");
/// A chain from genesis to the last installed checkpoint or a later one, which spans the missing epochs.
const GENESIS_CHAIN: Table<(), Vec<Certificate>> = Table::new("store.genesis_chain");

/// Consecutive epochs, and one certificate that the roster of each endorses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRun {
    /// The change that ends each epoch but the last. Nothing authenticates them, so they never confer trust.
    pub changes: Vec<RosterChange>,
    /// The certificate that ends the last epoch.
    pub certificate: Certificate,
}

impl EpochRun {
    /// The most epochs between two retained certificates, which bounds the work to rebuild a roster.
    pub const MAX_LENGTH: usize = 32;

    /// Returns whether the changes lead from `first` to the certificate's roster, and each roster on the way endorses
    /// the certificate. It checks no signature.
    pub fn follows_roster(&self, first: &Roster) -> bool {
        let mut roster = first.clone();
        let apply_change = |change: &RosterChange| {
            let is_endorsed = self.certificate.is_endorsed_by(&roster);
            roster = change.apply_to(&roster);
            is_endorsed && !change.is_empty()
        };
        self.changes.len() < Self::MAX_LENGTH
            && self.changes.iter().all(apply_change)
            && roster == self.certificate.checkpoint.roster
            && self.certificate.checkpoint.ends_epoch()
    }
}

pub(crate) struct Epochs {
    /// The value of [`Store::get_missing_epochs`].
    missing: Range<Epoch>,
    lacks_genesis_chain: bool,
}

impl Epochs {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(Self { missing: database.get_row(&MISSING_EPOCHS, &())?.unwrap_or_default(), lacks_genesis_chain: false })
    }
}

impl Store {
    /// Returns the epochs that await backfill. The stored [`EpochRun`]s lead from genesis to the start of the range,
    /// so that epoch's roster is verified.
    pub fn get_missing_epochs(&self) -> Range<Epoch> {
        self.epochs.missing.clone()
    }

    /// Records that the node skipped ahead to `epoch`.
    pub(crate) fn skip_epochs(&mut self, epoch: Epoch) {
        self.epochs.missing.end = epoch;
        self.database.put_row(&MISSING_EPOCHS, &(), &self.epochs.missing);
    }

    /// Returns the roster of `epoch`, unless it lies in a gap.
    pub fn read_roster(&self, epoch: Epoch) -> Result<Option<Roster>> {
        let latest = self.get_certified_state().map(|certified| &certified.certificate.checkpoint.roster);
        if let Some(roster) = latest.filter(|roster| roster.epoch == epoch) {
            return Ok(Some(roster.clone()));
        }
        let mut roster = match self.database.find_row(&CERTIFICATES, ..=epoch, Direction::Descending)? {
            Some((_, certificate)) => certificate.checkpoint.roster,
            None => self.get_owner()?.genesis.get_initial_roster(),
        };
        let Some(changes) = self.read_changes(roster.epoch..epoch)? else { return Ok(None) };
        changes.iter().for_each(|change| roster = change.apply_to(&roster));
        Ok(Some(roster))
    }

    /// Returns a chain that [`huddle_ledger::verify_chain`] accepts from `trusted` and that ends with the certificate
    /// of [`Self::get_certified_state`]. Returns `None` if a certificate that it needs is not backfilled yet.
    pub fn read_chain(&self, trusted: &Roster) -> Result<Option<Vec<Certificate>>> {
        self.get_certified_state().map_or(Ok(None), |certified| self.read_chain_to(trusted, &certified.certificate))
    }

    /// Returns whether [`Self::read_genesis_chain`] awaits [`Self::insert_genesis_chain`] or the founder's signature.
    pub fn lacks_genesis_chain(&self) -> bool {
        self.epochs.lacks_genesis_chain
    }

    /// Like [`Self::read_chain`] from the initial roster, but needs no backfill. It is empty before the first checkpoint.
    pub fn read_genesis_chain(&self) -> Result<Option<Vec<Certificate>>> {
        self.complete_chain(&self.database.get_row(&GENESIS_CHAIN, &())?.unwrap_or_default())
    }

    /// Continues the shortest possible prefix of `chain`, which starts at genesis, to the certified checkpoint.
    fn complete_chain(&self, chain: &[Certificate]) -> Result<Option<Vec<Certificate>>> {
        let Some(certified) = self.get_certified_state() else { return Ok(Some(Vec::new())) };
        let next_rosters = chain.iter().map(|certificate| certificate.checkpoint.get_next_roster());
        for (length, trusted) in
            [self.get_owner()?.genesis.get_initial_roster()].into_iter().chain(next_rosters).enumerate()
        {
            let prefix = &chain[..length];
            if prefix.last().is_some_and(|last| last.checkpoint == certified.certificate.checkpoint) {
                return Ok(Some(prefix.to_vec()));
            }
            if let Some(suffix) = self.read_chain(&trusted)? {
                return Ok(Some([prefix, &suffix].concat()));
            }
        }
        Ok(None)
    }

    /// Saves `chain`, which the caller has verified from genesis. Returns false if no prefix of it leads to the
    /// certified checkpoint.
    pub fn insert_genesis_chain(&mut self, chain: &[Certificate]) -> Result<bool> {
        let Some(chain) = self.complete_chain(chain)? else { return Ok(false) };
        self.database.put_row(&GENESIS_CHAIN, &(), &chain);
        self.epochs.lacks_genesis_chain = false;
        Ok(true)
    }

    /// Saves the chain to the present certificate, because the next one may lack the signatures that link it.
    pub(crate) fn extend_genesis_chain(&mut self) -> Result<()> {
        let chain = self.database.get_row(&GENESIS_CHAIN, &())?.unwrap_or_default();
        self.epochs.lacks_genesis_chain = !self.insert_genesis_chain(&chain)?;
        Ok(())
    }

    pub(crate) fn check_genesis_chain(&mut self) -> Result<()> {
        self.epochs.lacks_genesis_chain = self.read_genesis_chain()?.is_none();
        Ok(())
    }

    /// Like [`Self::read_chain`], but the chain ends with `target`.
    pub fn read_chain_to(&self, trusted: &Roster, target: &Certificate) -> Result<Option<Vec<Certificate>>> {
        let mut result = Ok(());
        let chain = select_chain(trusted, target, |epoch| {
            self.database.get_row(&CERTIFICATES, &epoch).map_err(|error| result = Err(error)).ok()?
        });
        result.map(|()| chain)
    }

    /// Returns the run that starts with `first_epoch`, unless a part of it is missing.
    pub fn read_epoch_run(&self, first_epoch: Epoch) -> Result<Option<EpochRun>> {
        let row = self.database.find_row(&CERTIFICATES, first_epoch.., Direction::Ascending)?;
        row.map_or(Ok(None), |(_, certificate)| self.build_run(first_epoch, certificate))
    }

    fn build_run(&self, first_epoch: Epoch, certificate: Certificate) -> Result<Option<EpochRun>> {
        let changes = self.read_changes(first_epoch..certificate.checkpoint.roster.epoch)?;
        Ok(changes.map(|changes| EpochRun { changes, certificate }))
    }

    /// Returns a held certificate that can end the run of the first missing epochs, which then lacks only its changes.
    pub fn find_linking_certificate(&self) -> Result<Option<Certificate>> {
        let start = self.epochs.missing.start;
        let epochs = start..start.saturating_add(EpochRun::MAX_LENGTH as Epoch);
        let Some((_, certificate)) = self.database.find_row(&CERTIFICATES, epochs, Direction::Ascending)? else {
            return Ok(None);
        };
        Ok(self.read_roster(start)?.is_some_and(|roster| certificate.is_endorsed_by(&roster)).then_some(certificate))
    }

    /// Returns the change that ends each of `epochs`, unless one is missing.
    pub fn read_changes(&self, epochs: Range<Epoch>) -> Result<Option<Vec<RosterChange>>> {
        epochs.map(|epoch| self.database.get_row(&CHANGES, &epoch)).collect()
    }

    /// Saves `run`. The caller must have verified its certificate, and [`EpochRun::follows_roster`].
    pub fn insert_epoch_run(&mut self, run: &EpochRun) -> Result<()> {
        for (epoch, change) in (0..run.certificate.checkpoint.roster.epoch).rev().zip(run.changes.iter().rev()) {
            // The run's certificate serves every roster of the run, which a certificate from a chain may not.
            if epoch >= self.epochs.missing.start {
                self.database.delete_row(&CERTIFICATES, &epoch);
                self.database.put_row(&CHANGES, &epoch, change);
            }
        }
        self.insert_certificate(&run.certificate)
    }

    /// Saves a verified `certificate` if it ends an epoch.
    pub fn insert_certificate(&mut self, certificate: &Certificate) -> Result<()> {
        let checkpoint = &certificate.checkpoint;
        if !checkpoint.ends_epoch() {
            return Ok(());
        }
        let epoch = checkpoint.roster.epoch;
        let held = self.database.get_row(&CERTIFICATES, &epoch)?.filter(|held| held.checkpoint == *checkpoint);
        let mut merged = certificate.clone();
        merged.signatures.extend(held.into_iter().flat_map(|held| held.signatures));
        self.database.put_row(&CERTIFICATES, &epoch, &merged);
        self.database.put_row(&CHANGES, &epoch, &checkpoint.change);
        self.advance_linked_epoch()?;
        self.drop_previous_certificate(merged)
    }

    fn advance_linked_epoch(&mut self) -> Result<()> {
        while let Some(run) = self.read_epoch_run(self.epochs.missing.start)?
            && self.read_roster(self.epochs.missing.start)?.is_some_and(|roster| run.follows_roster(&roster))
        {
            self.epochs.missing.start = run.certificate.checkpoint.get_next_roster().epoch;
            self.database.put_row(&MISSING_EPOCHS, &(), &self.epochs.missing);
        }
        Ok(())
    }

    /// Drops the retained certificate before `certificate` if its run can end with `certificate` instead.
    fn drop_previous_certificate(&mut self, certificate: Certificate) -> Result<()> {
        let rows = self.read_rows(&CERTIFICATES, ..certificate.checkpoint.roster.epoch, Direction::Descending, 2)?;
        let [(previous_epoch, _), (_, before_previous)] = &rows[..] else { return Ok(()) };
        let first = before_previous.checkpoint.get_next_roster();
        if self.build_run(first.epoch, certificate)?.is_some_and(|run| run.follows_roster(&first)) {
            self.database.delete_row(&CERTIFICATES, previous_epoch);
        }
        Ok(())
    }
}
