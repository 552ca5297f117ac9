// An immutable set of ticket ids in two allocations, which its copies share.
//
// A list of revoked tickets may have a million ids. The threads that send frames copy the set at a reload, and may
// release the previous one, so neither may cost time for each id.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace viewcast {

class TicketIdSet {
 public:
  using value_type = std::string_view;
  using const_iterator = std::vector<std::string_view>::const_iterator;

  TicketIdSet() : TicketIdSet(std::vector<std::string>()) {}
  // `ids` may have duplicates.
  explicit TicketIdSet(std::vector<std::string> ids);

  [[nodiscard]] bool contains(std::string_view id) const;
  // In ascending order.
  [[nodiscard]] const_iterator begin() const { return storage_->ids.begin(); }
  [[nodiscard]] const_iterator end() const { return storage_->ids.end(); }

 private:
  struct Storage {
    std::string text;
    std::vector<std::string_view> ids;  // Into `text`.
  };

  std::shared_ptr<const Storage> storage_;
};

}  // namespace viewcast
