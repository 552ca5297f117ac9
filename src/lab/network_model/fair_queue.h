// fq_codel (RFC 8290) as a fluid: the backlogged flows drain at equal rates, and each has its own CoDel (RFC 8289).
//
// The backlogs are exact. A packet's fate is needed when it enters, so its delay is a prediction: flows with a backlog
// of more than two packets stay backlogged, and no other flow starts. CoDel acts on that prediction.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "lab/network_model/model_time.h"

namespace viewcast::network_model {

class FairQueue {
 public:
  // Returns when the packet's last bit has left, or nothing if it is dropped.
  std::optional<Time> enqueue_packet(Time now, uint32_t flow_id, size_t size, double nanoseconds_per_byte,
                                     Time queue_limit);

 private:
  struct Flow {
    double backlog_bytes = 0;
    Time departure_time = Time::min();
    Time drop_time = Time::max();  // Of the next drop. Time::max() while the delay is below the target.
    std::optional<Time> last_drop_time;
    bool is_dropping = false;
    int drop_count = 0;
    int initial_drop_count = 0;
  };

  void drain_flows(double byte_count);
  static bool run_codel(Time now, Flow& flow, Time sojourn_time);

  std::map<uint32_t, Flow> flows_;
  std::optional<Time> update_time_;
};

}  // namespace viewcast::network_model
