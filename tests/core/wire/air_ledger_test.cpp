#include "core/wire/air_ledger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/base/random.h"

namespace viewcast {
namespace {

constexpr std::array<std::optional<uint16_t>, 3> kSources{std::nullopt, 0, 1};

// The specification beside a ledger: for each source, the `off` commands seen, and those that an `on` has ended.
struct Replica {
  AirLedger ledger;
  uint64_t issuer_id = 0;
  uint64_t off_version = 0;
  std::array<std::set<int>, kSources.size()> seen;
  std::array<std::set<int>, kSources.size()> ended;
};

TEST(AirLedgerTest, ASourceIsOffTheAirExactlyWhileAnOffIsSeenThatNoOnHasEnded) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    std::array<Replica, 4> replicas;
    for (Replica& replica : replicas) replica.issuer_id = random.draw_bits();
    for (int step = 0; step < 200; ++step) {
      Replica& replica = replicas.at(random.draw_index(replicas.size()));
      const Replica other = replicas.at(random.draw_index(replicas.size()));
      const std::optional<uint16_t> target = kSources.at(random.draw_index(kSources.size()));
      const uint64_t action = random.draw_index(10);
      const bool is_off = action < 2;
      const bool is_on = action >= 2 && action < 5;
      if (is_off) replica.ledger.add_off_command(replica.issuer_id, {replica.off_version += 2, true, target});
      if (is_on) replica.ledger.add_on_command(target);
      if (action == 5) replica = {.issuer_id = random.draw_bits()};
      ASSERT_TRUE(action <= 5 || replica.ledger.merge_ledger(other.ledger));
      for (size_t index = 0; index < kSources.size(); ++index) {
        const bool is_target = !target || target == kSources.at(index);
        if (is_off && is_target) replica.seen.at(index).insert(step);
        if (is_on && is_target) replica.ended.at(index) = replica.seen.at(index);
        if (action > 5) {
          replica.seen.at(index).insert(other.seen.at(index).begin(), other.seen.at(index).end());
          replica.ended.at(index).insert(other.ended.at(index).begin(), other.ended.at(index).end());
        }
        ASSERT_EQ(replica.ledger.combine_states({}).is_off_air(kSources.at(index)),
                  replica.seen.at(index) != replica.ended.at(index))
            << "seed " << seed << ", step " << step;
      }
    }
  }
}

TEST(AirLedgerTest, SizeIsBoundedAndAForgottenOffCanBeEndedAgain) {
  AirLedger ledger;
  ledger.add_off_command(1, {2, true});
  AirLedger old_copy = ledger;
  for (uint64_t issuer_id = 2; issuer_id < AirLedger::kMaxEndedIssuerCount + 100; ++issuer_id)
    ledger.add_off_command(issuer_id, {2, true});
  ledger.add_on_command(std::nullopt);
  EXPECT_EQ(ledger.issuers.size(), AirLedger::kMaxEndedIssuerCount);
  ASSERT_TRUE(ledger.merge_ledger(old_copy));
  ledger.add_on_command(std::nullopt);
  ASSERT_TRUE(old_copy.merge_ledger(ledger));
  EXPECT_EQ(old_copy, ledger);
  EXPECT_FALSE(ledger.combine_states({}).is_off_air(std::nullopt));
}

TEST(AirLedgerTest, AnOffThatBeganAndEndedUnseenIsNoticed) {
  AirLedger ledger;
  ledger.add_off_command(1, {2, true});
  const AirLedger off_copy = ledger;
  EXPECT_FALSE(ledger.has_off_since({}, /*must_be_ended=*/true));
  ledger.add_on_command(std::nullopt);
  EXPECT_TRUE(ledger.has_off_since({}, /*must_be_ended=*/true));
  EXPECT_FALSE(ledger.has_off_since(off_copy, /*must_be_ended=*/false));
}

}  // namespace
}  // namespace viewcast
