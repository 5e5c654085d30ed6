//! Finds subtotals by a marker that sets them apart from orders: a word or an empty cell that only sums have.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::Amount;

use super::{AMOUNT_COLUMN, MIN_UNLABELED_SUMMAND_COUNT, count_summands, is_total_word, split_words};
use crate::spreadsheet::{Row, Sheet};

/// Words for a total up to this length, such as "Sum" and "Suma", are also names.
const MAX_NAME_LIKE_WORD_BYTES: usize = 4;
/// A sum with an exclusive amount is evidence only if a list of such orders is expected to have fewer by chance.
const MAX_EXPECTED_COINCIDENCE_COUNT: f64 = 0.05;
/// With fewer marked orders a coincidence is rare, and its estimated probability is unreliable.
const MIN_COINCIDENCE_ORDER_COUNT: usize = 10;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Marker {
    Word(String),
    /// Holds the column index.
    EmptyCell(usize),
    /// The row has no text, and its first cell other than the amount is empty.
    Unlabeled,
}

fn collect_markers(header: &Row, row: &Row) -> BTreeSet<Marker> {
    let is_label = |(index, _): &(usize, &String)| !["", AMOUNT_COLUMN, "currency"].contains(&&*header.cells[*index]);
    let labels = Vec::from_iter(row.cells.iter().enumerate().filter(is_label));
    let mut markers = BTreeSet::from_iter(labels.iter().flat_map(|(_, cell)| split_words(cell)).map(Marker::Word));
    if markers.is_empty() && labels.first().is_some_and(|(_, cell)| cell.is_empty()) {
        markers.insert(Marker::Unlabeled);
    }
    markers.extend(labels.iter().filter(|(_, cell)| cell.is_empty()).map(|(index, _)| Marker::EmptyCell(*index)));
    markers
}

fn sum_amounts<'a>(amounts: impl IntoIterator<Item = &'a Amount>) -> u128 {
    amounts.into_iter().copied().map(u128::from).sum()
}

fn count_amounts<'a>(amounts: impl IntoIterator<Item = &'a Amount>) -> BTreeMap<Amount, usize> {
    let mut counts = BTreeMap::new();
    amounts.into_iter().for_each(|&amount| *counts.entry(amount).or_default() += 1);
    counts
}

/// A sheet's rows, in the direction in which a sum follows its summands.
struct OrderedRows<'a> {
    rows: Vec<&'a Row>,
    amounts: Vec<Amount>,
    total: u128,
    amount_counts: BTreeMap<Amount, usize>,
}

impl OrderedRows<'_> {
    /// Returns whether the rows at `indices`, which have `marker`, are sums of the others. A further
    /// `marked_order_count` rows have `marker` and are orders.
    fn are_sums(&self, marker: &Marker, indices: &[usize], marked_order_count: usize) -> bool {
        let (amounts, row_count) = (&self.amounts, self.amounts.len());
        let unmarked_total = self.total - sum_amounts(indices.iter().map(|&index| &amounts[index]));
        let (mut start, mut has_several_summands, mut groups) = (0, false, Vec::new());
        let mut covered_count = indices.len();
        for &index in indices {
            let group = &amounts[std::mem::replace(&mut start, index + 1)..index];
            let is_grand_total = index + 1 == row_count && u128::from(amounts[index]) == unmarked_total;
            let grand_count = is_grand_total.then_some(row_count - indices.len());
            let Some(count) = count_summands(group.iter().rev(), amounts[index]).or(grand_count) else { return false };
            has_several_summands |= count > 1;
            covered_count += count;
            groups.extend((count == group.len()).then_some(group));
        }
        match marker {
            Marker::Word(word) if is_total_word(word) => {
                has_several_summands
                    || word.len() > MAX_NAME_LIKE_WORD_BYTES
                        && indices.iter().any(|&index| self.repeats_previous(index))
            }
            // An order without a label often equals the sum of its neighbors, but then has the price of other orders.
            Marker::Unlabeled => {
                let is_significant =
                    || 2 * covered_count >= row_count || !self.may_be_coincidence(indices, marked_order_count);
                has_several_summands
                    && (groups.len() == indices.len() || self.has_exclusive_amount(indices) && is_significant())
            }
            // Orders have such markers too, so the sums must cover every row.
            _ => {
                groups.len() == indices.len()
                    && start == row_count
                    && has_several_sums(&groups)
                    && has_several_prices(&groups)
            }
        }
    }

    /// Returns whether a row at `indices` has an amount that no row outside `indices` has.
    fn has_exclusive_amount(&self, indices: &[usize]) -> bool {
        let marked_counts = count_amounts(indices.iter().map(|&index| &self.amounts[index]));
        marked_counts.iter().any(|(amount, &count)| self.amount_counts[amount] == count)
    }

    /// Returns whether chance explains a sum with an exclusive amount at `indices`, given `marked_order_count` orders with
    /// the same marker. The other rows show how often an order is a sum, and how often its amount is unique.
    fn may_be_coincidence(&self, indices: &[usize], marked_order_count: usize) -> bool {
        let (mut sum_count, mut unique_count, mut max_amount) = (0.0, 0.0, 0);
        for (index, &amount) in
            self.amounts.iter().enumerate().filter(|(index, _)| indices.binary_search(index).is_err())
        {
            sum_count += f64::from(count_summands(self.amounts[..index].iter().rev(), amount).is_some());
            unique_count += f64::from(self.amount_counts[&amount] == 1);
            max_amount = max_amount.max(amount);
        }
        let probability = sum_count * unique_count / ((self.amounts.len() - indices.len()) as f64).powi(2);
        marked_order_count >= MIN_COINCIDENCE_ORDER_COUNT
            && indices.iter().all(|&index| self.amounts[index] / 2 <= max_amount)
            && probability * marked_order_count as f64 >= MAX_EXPECTED_COINCIDENCE_COUNT
    }

    /// Returns whether row `index`, which has the amount of the previous row, has it for another reason than a common
    /// price: no third row has that amount, or it extends that row's label, as "Ann Total" does.
    fn repeats_previous(&self, index: usize) -> bool {
        let extends_label = |(cell, previous): (&String, &String)| {
            !previous.is_empty() && cell != previous && cell.contains(previous.as_str())
        };
        self.amount_counts[&self.amounts[index]] == 2
            || self.rows[index].cells.iter().zip(&self.rows[index - 1].cells).any(extends_label)
    }

    fn find_marked_sums(&self, header: &Row) -> Option<Vec<usize>> {
        let mut marked_indices = BTreeMap::<Marker, Vec<usize>>::new();
        for (index, row) in self.rows.iter().enumerate() {
            for marker in collect_markers(header, row) {
                marked_indices.entry(marker).or_default().push(index);
            }
        }
        if let Some((_, indices)) = marked_indices.iter().find(|(marker, indices)| self.are_sums(marker, indices, 0)) {
            return Some(indices.clone());
        }
        // An order can lack the same cell as the sums.
        (marked_indices.iter().filter(|(marker, _)| !matches!(marker, Marker::Word(_)))).find_map(
            |(marker, indices)| {
                self.exclude_orders(indices).filter(|sums| self.are_sums(marker, sums, indices.len() - sums.len()))
            },
        )
    }

    /// Returns the marked `indices` without those of orders, which sum no rows above them or are summands of a later sum.
    /// Returns `None` if at least half of the orders have the marker, because it then does not distinguish a sum.
    fn exclude_orders(&self, indices: &[usize]) -> Option<Vec<usize>> {
        let (mut sums, mut end) = (Vec::new(), self.amounts.len());
        for &index in indices.iter().rev() {
            if index < end
                && let Some(count) = count_summands(self.amounts[..index].iter().rev(), self.amounts[index])
            {
                sums.push(index);
                end = index - count;
            }
        }
        sums.reverse();
        (indices.len() - sums.len() < self.amounts.len() - indices.len()).then_some(sums)
    }

    /// Returns the subtotals and the grand total if every other row is in a group that its sum follows, and the last row
    /// sums those. They need no marker.
    fn find_unmarked_sums(&self) -> Option<Vec<usize>> {
        let mut end = self.amounts.len() - 1;
        let (mut indices, mut groups) = (vec![end], Vec::new());
        let is_grand_total = 3 * u128::from(self.amounts[end]) == self.total;
        while is_grand_total && let Some((&sum, above)) = self.amounts[..end].split_last() {
            indices.push(above.len());
            end = above.len() - count_summands(above.iter().rev(), sum)?;
            groups.push(&above[end..]);
        }
        let has_many_summands = self.amounts.len() - indices.len() >= MIN_UNLABELED_SUMMAND_COUNT;
        (has_several_sums(&groups) || has_many_summands && has_several_prices(&groups)).then_some(indices)
    }
}

/// Groups of one row are no evidence, because adjacent orders often have one price.
fn has_several_sums(groups: &[&[Amount]]) -> bool {
    groups.iter().filter(|group| group.len() > 1).count() > 1
}

/// Groups with one price are weak evidence, because a multiple of it is often an order.
fn has_several_prices(groups: &[&[Amount]]) -> bool {
    groups.concat().windows(2).any(|pair| pair[0] != pair[1])
}

/// Returns the numbers of the rows that are sums above or below their summands, in increasing order.
pub fn find_subtotal_rows(sheet: &Sheet, amounts: &[Amount]) -> Option<Vec<usize>> {
    let amount_counts = count_amounts(amounts);
    let (rows, total) = (sheet.rows.iter().collect(), sum_amounts(amounts));
    let mut ordered = OrderedRows { rows, amounts: amounts.to_vec(), total, amount_counts };
    let indices = ordered.find_unmarked_sums().or_else(|| ordered.find_marked_sums(&sheet.header)).or_else(|| {
        ordered.rows.reverse();
        ordered.amounts.reverse();
        ordered.find_marked_sums(&sheet.header)
    })?;
    Some(BTreeSet::from_iter(indices.into_iter().map(|index| ordered.rows[index].number)).into_iter().collect())
}
