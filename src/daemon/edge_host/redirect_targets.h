// The edges to which a full one may redirect a page's request. A browser whose redirection fails has no page to retry.
#pragma once

#include "core/wire/edge_messages.h"
#include "daemon/config/edge_file.h"

namespace viewcast {

class RedirectTargets {
 public:
  RedirectTargets() = default;
  RedirectTargets(const EdgeFile& file, std::vector<std::string> urls, EdgeId own_id);

  // live_edges is as in EdgeStatus. The result may include this edge's own URL only if the file does not tell which it
  // is.
  [[nodiscard]] std::vector<std::string> list_live_urls(std::span<const EdgeId> live_edges) const;

 private:
  std::vector<std::string> urls_;
  std::vector<EdgeId> edges_;  // Of the show, in the order of the file.
  EdgeId own_id_;
};

}  // namespace viewcast
