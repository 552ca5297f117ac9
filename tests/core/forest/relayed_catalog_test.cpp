#include <gtest/gtest.h>

#include "core/forest/inbox.h"
#include "core/wire/codec.h"

namespace viewcast {
namespace {

constexpr SiteId kRelay{1};
constexpr SiteId kOtherRelay{2};
constexpr SiteId kSource{4};

class RelayedCatalogTest : public testing::Test {
 protected:
  RelayedCatalogTest() {
    for (const SiteId relay : {kRelay, kOtherRelay}) site_.neighbors.try_emplace(relay);
  }
  void receive_message(SiteId sender, Topic topic, const auto& message) {
    EXPECT_EQ(apply_message(site_, TimePoint(10s), sender, topic, encode_message(message)), MessageResult::kApplied);
  }
  void receive_route(SiteId sender) {
    receive_message(sender, Topic::kForestRoutes, RoutesMessage{{{.source = kSource, .hop_count = 1}}});
  }
  void receive_catalog(SiteId sender, uint16_t camera_index) {
    receive_message(sender, Topic::kForestCatalog, CatalogMessage{{{kSource, {{.camera_index = camera_index}}}}});
  }
  [[nodiscard]] std::optional<uint16_t> find_camera_index() const {
    const SiteCatalog* catalog = site_.catalog.find_site_catalog(kSource);
    return catalog != nullptr ? std::optional(catalog->streams.at(0).camera_index) : std::nullopt;
  }

  SiteState site_{ForestConfig{.site = SiteId{3}}};
};

TEST_F(RelayedCatalogTest, TakesEffectWhenItsSendersRouteArrives) {
  receive_catalog(kRelay, 7);
  receive_route(kOtherRelay);
  EXPECT_EQ(find_camera_index(), std::nullopt);
  receive_route(kRelay);
  EXPECT_EQ(find_camera_index(), 7);
}

TEST_F(RelayedCatalogTest, DoesNotReplaceOneThatArrivedLater) {
  receive_catalog(kRelay, 7);
  receive_route(kOtherRelay);
  receive_catalog(kOtherRelay, 8);
  receive_route(kRelay);
  EXPECT_EQ(find_camera_index(), 8);
}

}  // namespace
}  // namespace viewcast
