#include "core/wire/shared_data_request.h"

#include <gmock/gmock.h>

#include "core/wire/codec.h"

namespace viewcast {
namespace {

TEST(SharedDataRequestTest, NonexistentTracksDisplaceNoTrackOfTheCatalog) {
  const DataTrackDescriptor voice{"nyc", "voice", "", 1, 1};
  SharedDataRequest::RequestCounts tracks{{voice.get_id(), 1}};
  for (size_t index = 0; index < kMaxDataTrackCount; ++index)
    tracks[make_data_track_id("nyc", "a" + std::to_string(index))] = 2;
  SharedDataRequest shared_request;
  const ByteVector catalog = encode_message(DataCatalog{{{voice}}});
  EXPECT_TRUE(shared_request.update_catalog(catalog));
  EXPECT_FALSE(shared_request.update_catalog(catalog));

  const DataRequest request = shared_request.make_request(tracks, {});
  EXPECT_EQ(request.tracks.size(), kMaxDataTrackCount);
  EXPECT_THAT(request.tracks, testing::Contains(voice.get_id()));
}

}  // namespace
}  // namespace viewcast
