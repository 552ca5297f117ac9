// Builds the one DataRequest with which an edge, or a gateway's browser service, stands for many viewers.
//
// The viewers may name more than kMaxDataTrackCount tracks together, since a track need not exist. The tracks of the
// catalog come first, and they always fit, so no viewer's request displaces a track that another one receives.
#pragma once

#include <map>

#include "core/wire/data_messages.h"

namespace viewcast {

class SharedDataRequest {
 public:
  using RequestCounts = std::map<DataTrackId, int32_t>;

  // Takes an encoded DataCatalog. Returns whether it lists other tracks than the previous one.
  bool update_catalog(ByteSpan bytes);
  [[nodiscard]] DataRequest make_request(const RequestCounts& tracks, const RequestCounts& patterns) const;

 private:
  std::set<DataTrackId> listed_tracks_;
};

}  // namespace viewcast
