#include "core/link/sent_history.h"

#include <algorithm>

namespace viewcast {
namespace {

// Longer than a round trip plus the longest wait for a small packet that reveals a loss. A run stays longer
// while its frame can meet the deadline, since an outage delays the report by any time.
constexpr Duration kRetentionTime = 1200ms;
constexpr uint32_t kBlackHoleLossCount = 10;

}  // namespace

void SentHistory::add_symbol(TimePoint now, uint64_t packet_number, const TransferPointer& transfer,
                             const SentSymbol& symbol) {
  const uint64_t large_ordinal = large_packet_count_;
  if (symbol.is_large) ++large_packet_count_;
  if (!runs_.empty()) {
    Run& run = runs_.back();
    const bool is_same_transfer = !run.transfer.owner_before(transfer) && !transfer.owner_before(run.transfer);
    if (is_same_transfer && run.count < run.is_reported.size() &&
        run.first_packet_number + run.count == packet_number &&
        run.first_symbol.segment_index == symbol.segment_index &&
        run.first_symbol.symbol_index + run.count == symbol.symbol_index) {
      ++run.count;
      return;
    }
  }
  remove_expired_runs(now);
  if (runs_.size() == kMaxRunCount) runs_.pop_front();
  runs_.push_back({packet_number, large_ordinal, now, transfer, symbol});
}

void SentHistory::add_large_padding(TimePoint now, uint64_t packet_number) {
  // Consecutive packets have consecutive symbol indexes, and so share a run.
  add_symbol(now, packet_number, nullptr, {kPaddingSegmentIndex, static_cast<uint32_t>(packet_number), true});
}

void SentHistory::remove_expired_runs(TimePoint now) {
  while (!runs_.empty() && runs_.front().send_time + kRetentionTime < now && runs_.front().transfer.expired())
    runs_.pop_front();
}

std::vector<SentHistory::LostSymbol> SentHistory::take_lost_symbols(const NackChunk& nack) {
  std::vector<LostSymbol> lost_symbols;
  const uint64_t nack_end = nack.first_packet_number + nack.packet_count;
  auto run = std::ranges::partition_point(
      runs_, [&](const Run& other) { return other.first_packet_number + other.count <= nack.first_packet_number; });
  for (; run != runs_.end() && run->first_packet_number < nack_end; ++run) {
    for (uint32_t offset = 0; offset < run->count; ++offset) {
      const uint64_t packet_number = run->first_packet_number + offset;
      if (packet_number < nack.first_packet_number || packet_number >= nack_end || run->is_reported[offset]) continue;
      run->is_reported[offset] = true;
      if (run->first_symbol.segment_index != kPaddingSegmentIndex) {
        lost_symbols.push_back({run->transfer.lock(), run->first_symbol});
        lost_symbols.back().symbol.symbol_index += offset;
      }

      const uint64_t ordinal = run->first_large_ordinal + offset;
      if (!run->first_symbol.is_large || ordinal < first_relevant_large_ordinal_) continue;
      consecutive_large_loss_count_ = ordinal == next_lost_large_ordinal_ ? consecutive_large_loss_count_ + 1 : 1;
      next_lost_large_ordinal_ = ordinal + 1;
    }
  }
  return lost_symbols;
}

bool SentHistory::take_black_hole_signal() {
  if (consecutive_large_loss_count_ < kBlackHoleLossCount) return false;
  consecutive_large_loss_count_ = 0;
  first_relevant_large_ordinal_ = large_packet_count_;
  return true;
}

}  // namespace viewcast
