// The newest known record of every site of the space.
//
// Records of one site are totally ordered by their stamps, so any two directories merge to the same result. A site
// starts at version 1 with no memory; when it meets a newer record about itself, it announces its own again above that.
#pragma once

#include <map>

#include "core/gateway_context/gateway_config.h"
#include "core/session/revocation_record.h"
#include "core/wire/gateway_messages.h"

namespace viewcast {

class SiteDirectory {
 public:
  struct Entry {
    SiteRecord record;
    RecordStamp stamp;
    ByteVector bytes;  // As the site encoded the record. They are relayed, so that unknown fields are kept.
    // A revocation list has removed the site. record.has_left is then true, whatever `bytes` say.
    bool is_removed = false;
  };

  explicit SiteDirectory(SiteRecord own_record);

  // Returns false if the encoded SiteRecord is malformed or breaks a limit, or the directory is full.
  bool merge_record(ByteSpan bytes);
  // Raises the version if the content differs.
  void set_own_record(SiteRecord record);
  void mark_own_site_left();
  // Sets Entry::is_removed of the other sites. Each gateway derives it from its own lists, and announces nothing.
  void apply_removal_records(const SerialSet& serials);

  [[nodiscard]] DirectoryResponse answer_request(const DirectoryRequest& request) const;
  [[nodiscard]] std::vector<RecordStamp> get_stamps() const;
  [[nodiscard]] DirectoryDigest get_digest() const { return {.hash = hash_}; }
  // Includes the own site, and sites that have left.
  [[nodiscard]] const std::map<SiteId, Entry>& get_entries() const { return entries_; }
  [[nodiscard]] const SiteRecord& get_own_record() const { return entries_.at(own_site_).record; }

 private:
  void store_entry(Entry entry);
  void announce_own_record(SiteRecord record, uint32_t previous_version);

  SiteId own_site_;
  std::map<SiteId, Entry> entries_;
  uint64_t hash_ = 0;
};

}  // namespace viewcast
