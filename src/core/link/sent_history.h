// Maps the numbers of recently sent packets back to their symbols. Consecutive symbols share one record.
#pragma once

#include <deque>

#include "core/link/control_format.h"
#include "core/link/transfer.h"

namespace viewcast {

class SentHistory {
 public:
  static constexpr size_t kMaxRunCount = 16384;

  struct SentSymbol {
    uint32_t segment_index = 0;
    uint32_t symbol_index = 0;
    bool is_large = false;  // The packet exceeds kBaseMtu.
  };
  struct LostSymbol {
    TransferPointer transfer;  // Null if it has expired.
    SentSymbol symbol;
  };

  void add_symbol(TimePoint now, uint64_t packet_number, const TransferPointer& transfer, const SentSymbol& symbol);
  // For a padding packet above kBaseMtu. A path that is too slow for any stream has no other sign of a smaller MTU.
  void add_large_padding(TimePoint now, uint64_t packet_number);
  void remove_expired_runs(TimePoint now);
  // The symbols that `nack` is the first to report.
  std::vector<LostSymbol> take_lost_symbols(const NackChunk& nack);
  // Whether so many large packets were lost in a row, since the last true result, that the path's MTU may have shrunk.
  bool take_black_hole_signal();

 private:
  static constexpr uint32_t kPaddingSegmentIndex = UINT32_MAX;

  struct Run {
    uint64_t first_packet_number;
    uint64_t first_large_ordinal;  // The number of large packets before it.
    TimePoint send_time;
    std::weak_ptr<Transfer> transfer;
    SentSymbol first_symbol;
    uint32_t count = 1;
    std::bitset<64> is_reported;
  };

  std::deque<Run> runs_;
  uint64_t large_packet_count_ = 0;
  uint64_t next_lost_large_ordinal_ = 0;
  uint64_t first_relevant_large_ordinal_ = 0;
  uint32_t consecutive_large_loss_count_ = 0;
};

}  // namespace viewcast
