// Decides which spectators an edge admits, and for how long. All its functions are thread-safe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "platform/tickets/ticket.h"
#include "platform/tickets/ticket_id_set.h"
#include "platform/tickets/ticket_sessions.h"

namespace viewcast {

inline constexpr size_t kMaxRevokedTicketsFileSize = 16 << 20;

struct TicketRules {
  bool is_public = false;  // Everyone is admitted, and tickets are ignored.
  std::string show_name;
  std::map<std::string, TicketVerifier> verifiers;  // By their keys in PEM form.
  TicketIdSet revoked_ids;
};

// The file has a ticket id on each line, which may be in quotes. If a comma or semicolon and further fields follow, any
// of them may be an id, so each is returned, and `on_further_fields` gets the line's number. Throws InputError.
TicketIdSet load_revoked_tickets(const std::filesystem::path& path,
                                 const std::function<void(size_t)>& on_further_fields = {});

// Must outlive its admissions.
class TicketGate {
 public:
  // One session's use of a ticket, which ends when it is destroyed.
  class Admission {
   public:
    Admission(TicketGate& gate, std::optional<Ticket> ticket, std::string public_key)
        : gate_(gate), ticket_(std::move(ticket)), public_key_(std::move(public_key)) {}
    Admission(const Admission&) = delete;
    Admission& operator=(const Admission&) = delete;
    ~Admission();

    // Absent if the show was public.
    [[nodiscard]] const std::optional<Ticket>& get_ticket() const { return ticket_; }
    // Counts the session toward the ticket's limit. Call it once, when the session has opened.
    void start_session(WallTime now, const ViewerInstance& viewer);
    // Access ends once the ticket has expired, is revoked or has too many sessions, or its key is withdrawn.
    [[nodiscard]] SessionAccess check_access(WallTime now) const;

   private:
    TicketGate& gate_;
    const std::optional<Ticket> ticket_;
    const std::string public_key_;  // The one that signed ticket_.
    TicketSession session_;         // The gate's mutex guards it.
  };

  explicit TicketGate(TicketRules rules) { set_rules(std::move(rules)); }

  void set_rules(TicketRules rules);
  // Throws InputError with the reason for the spectator.
  [[nodiscard]] std::shared_ptr<Admission> admit_spectator(std::chrono::sys_seconds now, const std::string& token);

 private:
  [[nodiscard]] bool is_in_use(const Ticket& ticket);

  std::mutex mutex_;
  std::shared_ptr<const TicketRules> rules_;
  // By ticket id. An entry outlives its sessions only if they have overlapped, so issued tickets bound the size.
  std::map<std::string, TicketSessions> uses_;
};

}  // namespace viewcast
