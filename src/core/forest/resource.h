// An uplink, link or downlink: its budget, and its price.
#pragma once

#include <span>

#include "core/forest/admission.h"

namespace viewcast {

class Resource {
 public:
  // Starts a round of admission.
  Budget* reset_budget(BitRate capacity);
  // Call it after admit_claims for each claim on the budget, and then finish_round.
  void record_claim(const Claim& claim);
  void finish_round(TimePoint now);
  void restore_price(TimePoint now, float price) {
    price_ = price;
    round_time_ = now;
  }

  [[nodiscard]] const Budget& get_budget() const { return budget_; }
  // The value per Mbit/s that freed capacity would earn: the dual variable of the capacity constraint.
  [[nodiscard]] float get_price() const { return price_; }

 private:
  void update_headroom(TimePoint now);

  Budget budget_;
  BitRate peak_capacity_;  // Of about the last second.
  TimePoint peak_time_ = kDistantPast;
  float clearing_price_ = 0;  // The highest density that this round refuses.
  float price_ = 0;
  TimePoint round_time_ = kDistantPast;
  bool is_near_fit_ = false;
  TimePoint near_fit_time_ = kNever;         // Since when only the headroom has kept a claim out.
  TimePoint reduction_time_ = kDistantPast;  // When the headroom was last reduced for such a claim.
};

}  // namespace viewcast
