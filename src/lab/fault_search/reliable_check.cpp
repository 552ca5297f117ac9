#include "lab/fault_search/reliable_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace viewcast::fault_search {
namespace {

using simulator::PolledRange;
using simulator::PublisherRecord;

// A subscription may start early by the delay of an answer about its start, and by a span of a DataSummary.
constexpr Duration kMaxStartLead = 3s;

class ReliableChecker {
 public:
  ReliableChecker(const ReliableTrack& track, const simulator::SubscriberRecord& subscriber,
                  const ReliableLimits& limits)
      : track_(track), subscriber_(subscriber), limits_(limits), polled_ranges_(track.publishers.size()) {}

  std::optional<Verdict> check_range(const PolledRange& range) {
    const auto index = static_cast<size_t>(
        std::ranges::find(track_.publishers, range.format, [](const auto* record) { return record->source.format; }) -
        track_.publishers.begin());
    const PublisherRecord& publisher = *track_.publishers.at(index);
    const auto fail = [&](std::string_view kind) { return make_verdict(kind, publisher, range.first_sequence); };
    // After a crash of all its gateways, a site reports the unknown end of an exited publisher as a placeholder epoch.
    if (range.is_gap && subscriber_.gaps.at(track_.id).at(gap_count_++).epoch != publisher.epoch) {
      if (!track_.keeps_ended_epochs && publisher.source.end_time != Duration::max() && range.first_sequence == 1 &&
          range.end_sequence == 2 && placeholder_indexes_.insert(index).second)
        return std::nullopt;
      return fail("reliable.false_gap");
    }
    auto& [first_sequence, end_sequence] = polled_ranges_[index];
    if ((end_sequence != 0 && range.first_sequence != end_sequence) ||
        range.end_sequence > publisher.capture_times.size() + 1 || (index < newest_index_ && track_.keeps_ended_epochs))
      return fail("reliable.order");
    if (end_sequence == 0) first_sequence = range.first_sequence;
    end_sequence = range.end_sequence;
    newest_index_ = std::max(newest_index_, index);
    const Duration capture_time = publisher.capture_times[range.first_sequence - 1];
    if (track_.keeps_ended_epochs && capture_time < subscriber_.start_time - kMaxStartLead)
      return fail("reliable.start");
    if (track_.keeps_ended_epochs && capture_time <= range.previous_complete_time)
      return fail("reliable.complete_time");
    for (uint64_t sequence = range.first_sequence; range.is_gap && sequence < range.end_sequence; ++sequence) {
      if (is_promised(publisher, sequence) && publisher.capture_times[sequence - 1] >= limits_.expiry_end_time)
        return make_verdict("reliable.false_gap", publisher, sequence);
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Verdict> find_missing_message() const {
    for (size_t index = 0; index < track_.publishers.size(); ++index) {
      const PublisherRecord& publisher = *track_.publishers[index];
      const auto& [first_sequence, end_sequence] = polled_ranges_[index];
      for (uint64_t sequence = 1; sequence <= publisher.capture_times.size(); ++sequence) {
        if (is_promised(publisher, sequence) && (sequence < first_sequence || sequence >= end_sequence))
          return make_verdict("reliable.missing", publisher, sequence);
      }
    }
    return std::nullopt;
  }

 private:
  // A publisher that exits takes the messages with it that no gateway has acknowledged.
  [[nodiscard]] bool is_promised(const PublisherRecord& publisher, uint64_t sequence) const {
    const Duration capture_time = publisher.capture_times[sequence - 1];
    return capture_time > subscriber_.start_time && capture_time < limits_.end_time &&
           (publisher.source.end_time == Duration::max() ||
            (track_.keeps_ended_epochs && sequence <= publisher.acknowledged_count));
  }

  [[nodiscard]] Verdict make_verdict(std::string_view kind, const PublisherRecord& publisher, uint64_t sequence) const {
    const simulator::TrackSource& source = publisher.source;
    return {
        std::string(kind),
        fmt::format("message {} of {} from {} of track {} at site {}, which started at {:.3f} s, for the subscriber "
                    "at site {} that started at {:.3f} s",
                    sequence, publisher.capture_times.size(), source.format, source.name, source.site_index,
                    to_seconds(source.start_time), subscriber_.site_index, to_seconds(subscriber_.start_time))};
  }

  const ReliableTrack& track_;
  const simulator::SubscriberRecord& subscriber_;
  ReliableLimits limits_;
  std::vector<std::pair<uint64_t, uint64_t>> polled_ranges_;  // By publisher: the first sequence number, and the end.
  std::set<size_t> placeholder_indexes_;  // Of the publishers whose one placeholder has been polled.
  size_t newest_index_ = 0;
  size_t gap_count_ = 0;
};

}  // namespace

std::optional<Verdict> check_reliable_subscriber(const ReliableTrack& track,
                                                 const simulator::SubscriberRecord& subscriber,
                                                 const ReliableLimits& limits) {
  ReliableChecker checker(track, subscriber, limits);
  if (const auto ranges = subscriber.ranges.find(track.id); ranges != subscriber.ranges.end()) {
    for (const PolledRange& range : ranges->second) {
      if (std::optional<Verdict> verdict = checker.check_range(range)) return verdict;
    }
  }
  return checker.find_missing_message();
}

}  // namespace viewcast::fault_search
