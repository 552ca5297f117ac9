#include "core/capacity/fair_queue_model.h"

#include <algorithm>
#include <limits>
#include <queue>

#include "core/capacity/virtual_queue.h"

namespace viewcast {

void replay_fair_queue(const UplinkLog& log, BitRate line_rate, double competing_flow_count,
                       std::span<TrainService> services) {
  // served_bytes is what a flow that was always backlogged has passed. A train ends when it reaches the train's tag.
  struct Flow {
    PeerId peer = PeerId::kNone;
    double last_tag = 0;
    double head_start_time_us = 0;
    size_t train_count = 0;
  };
  using TaggedTrain = std::pair<double, size_t>;
  const uint64_t first_index = log.get_end_index() - services.size();
  std::vector<Flow> backlogged_flows;
  std::priority_queue<TaggedTrain, std::vector<TaggedTrain>, std::greater<>> queued_trains;
  double served_bytes = 0;
  double time_us = 0;
  const auto serve_until = [&](double end_time_us) {
    for (; !queued_trains.empty(); queued_trains.pop()) {
      const auto [tag, offset] = queued_trains.top();
      const double us_per_byte =
          get_microseconds_per_byte(line_rate) * (static_cast<double>(backlogged_flows.size()) + competing_flow_count);
      const double train_end_time_us = time_us + ((tag - served_bytes) * us_per_byte);
      if (train_end_time_us > end_time_us) {
        served_bytes += (end_time_us - time_us) / us_per_byte;
        break;
      }
      served_bytes = tag;
      time_us = train_end_time_us;
      const UplinkTrain& train = log[first_index + offset];
      const auto flow = std::ranges::find(backlogged_flows, train.peer, &Flow::peer);
      const double start_time_us = std::exchange(flow->head_start_time_us, time_us);
      services[offset] = {start_time_us, (time_us - start_time_us) / static_cast<double>(train.byte_count)};
      if (--flow->train_count == 0) backlogged_flows.erase(flow);
    }
    time_us = end_time_us;
  };
  for (size_t offset = 0; offset < services.size(); ++offset) {
    const UplinkTrain& train = log[first_index + offset];
    serve_until(to_microseconds(train.send_time));
    const auto entry = std::ranges::find(backlogged_flows, train.peer, &Flow::peer);
    Flow& flow = entry != backlogged_flows.end()
                     ? *entry
                     : backlogged_flows.emplace_back(Flow{train.peer, served_bytes, time_us});
    flow.last_tag += static_cast<double>(train.byte_count);
    ++flow.train_count;
    queued_trains.emplace(flow.last_tag, offset);
  }
  serve_until(std::numeric_limits<double>::infinity());
}

BitRate compute_fair_rate(BitRate line_rate, double competing_flow_count, std::span<const BitRate> other_rates) {
  double flow_count = static_cast<double>(other_rates.size()) + competing_flow_count + 1;
  for (const BitRate rate : other_rates) {
    if (rate >= line_rate / flow_count) break;
    line_rate -= rate;
    --flow_count;
  }
  return line_rate / flow_count;
}

}  // namespace viewcast
