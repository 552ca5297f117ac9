// Raises the value of a viewer's new top stream in a large space, until it has flowed for 2 s.
//
// When a crowd switches to one source, the first viewers to switch bid only their own rank against trees that hundreds
// still watch. They would wait until the rest of the crowd has followed.
#pragma once

#include <map>
#include <span>

#include "core/forest/remote_streams.h"

namespace viewcast {

class SwitchTracker {
 public:
  // `views` are all of the site's. Returns whether a result of get_value has changed.
  bool update_switches(Duration elapsed, std::span<const RemoteView> views);
  // Whether the viewer has a new top stream that has not flowed yet.
  [[nodiscard]] bool is_switching(PeerId viewer) const;
  // What `viewer` adds to the value of `stream`.
  [[nodiscard]] float get_value(PeerId viewer, StreamId stream) const;

 private:
  struct Switch {
    StreamId top_stream;
    bool has_flowed = true;  // A viewer's first view is no switch.
    Duration remaining_time{};
  };

  std::map<PeerId, Switch> switches_;
};

}  // namespace viewcast
