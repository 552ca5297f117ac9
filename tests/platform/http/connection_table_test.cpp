#include "platform/http/connection_table.h"

#include <gmock/gmock.h>

namespace viewcast {
namespace {

TEST(ConnectionTableTest, ClientWithTheMostConnectionsLosesItsOldest) {
  ConnectionTable table(3);
  std::vector<std::shared_ptr<ConnectionSlot>> slots;
  std::vector<size_t> closed_indices;
  for (const char* client_address : {"quiet", "busy", "busy", "busy", "busy", "new"}) {
    slots.push_back(table.acquire_slot(client_address));
    slots.back()->set_eviction_handler(
        [&closed_indices, index = slots.size() - 1] { closed_indices.push_back(index); });
  }
  EXPECT_THAT(closed_indices, testing::ElementsAre(1, 2, 3));
}

TEST(ConnectionTableTest, LargeTableEvictsInOrderAndSparesAConnectionThatWasUpgradedMeanwhile) {
  ConnectionTable table(320);
  std::vector<std::shared_ptr<ConnectionSlot>> slots;
  std::vector<size_t> closed_indices;
  for (size_t index = 0; index < 325; ++index) {
    if (index == 321) slots[101]->set_eviction_handler(nullptr);
    slots.push_back(table.acquire_slot(index >= 100 && index < 104 ? "busy" : std::to_string(index)));
    slots.back()->set_eviction_handler([&closed_indices, index] { closed_indices.push_back(index); });
  }
  EXPECT_THAT(closed_indices, testing::ElementsAre(100, 102, 0, 1, 2));
}

TEST(ConnectionTableTest, EachEvictionFollowsTheCurrentCounts) {
  ConnectionTable table(320);
  std::vector<std::shared_ptr<ConnectionSlot>> slots;
  std::vector<size_t> closed_indices;
  for (size_t index = 0; index < 324; ++index) {
    slots.push_back(table.acquire_slot(index >= 320 ? "busy" : std::to_string(index)));
    slots.back()->set_eviction_handler([&closed_indices, index] { closed_indices.push_back(index); });
  }
  EXPECT_THAT(closed_indices, testing::ElementsAre(0, 1, 320, 321));
}

TEST(ConnectionTableTest, TableOfIrreplaceableConnectionsIsFullUntilOneEnds) {
  ConnectionTable table(1);
  std::shared_ptr<ConnectionSlot> slot = table.acquire_slot("first");
  EXPECT_EQ(table.acquire_slot("second"), nullptr);
  slot.reset();
  EXPECT_NE(table.acquire_slot("second"), nullptr);
}

}  // namespace
}  // namespace viewcast
