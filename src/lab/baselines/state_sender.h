// Sends a baseline's state to neighbours when it changes.
#pragma once

#include <map>

#include "core/forest/forest_types.h"

namespace viewcast {

class StateSender {
 public:
  explicit StateSender(ForestListener& listener) : listener_(listener) {}

  void send_if_changed(TimePoint now, SiteId receiver, Topic topic, const ByteVector& value) {
    ByteVector& sent_value = sent_values_[receiver];
    if (value == sent_value) return;
    sent_value = value;
    listener_.send_state(now, receiver, topic, value, true);
  }
  void reset_receiver(SiteId receiver) { sent_values_.erase(receiver); }

 private:
  ForestListener& listener_;
  std::map<SiteId, ByteVector> sent_values_;
};

}  // namespace viewcast
