// Decides which spectators an edge admits, and for how long. All its functions are thread-safe.
//
// When a ticket is used by more sessions than it permits, the oldest one loses its access. A spectator who changes
// networks is thus not locked out by a connection that the edge still takes for open. The excess may last for
// kSessionOverlap, because a page opens a second connection to try or to move to an edge, which may be the same one.
// After a replacement, no session may exceed the limit for kReplacementInterval, or the replaced page would return.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_set>

#include "platform/tickets/ticket.h"

namespace viewcast {

inline constexpr size_t kMaxRevokedTicketsFileSize = 16 << 20;
inline constexpr std::chrono::seconds kSessionOverlap{4};
inline constexpr std::chrono::seconds kReplacementInterval{30};

struct TicketRules {
  bool is_public = false;  // Everyone is admitted, and tickets are ignored.
  std::string show_name;
  std::map<std::string, TicketVerifier> verifiers;  // By their keys in PEM form.
  std::unordered_set<std::string> revoked_ids;
};

// The file has one ticket id on each line, which may be in quotes, or precede a comma or semicolon. Throws InputError.
std::unordered_set<std::string> load_revoked_tickets(const std::filesystem::path& path);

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
    void start_session(std::chrono::sys_seconds now);
    // False once the ticket has expired, is revoked or is used by too many newer sessions, or its key is withdrawn.
    [[nodiscard]] bool is_valid(std::chrono::sys_seconds now) const;

   private:
    friend class TicketGate;

    TicketGate& gate_;
    const std::optional<Ticket> ticket_;
    const std::string public_key_;         // The one that signed ticket_.
    std::chrono::sys_seconds start_time_;  // The gate's mutex guards it and is_replaced_.
    bool is_replaced_ = false;
  };

  explicit TicketGate(TicketRules rules) { set_rules(std::move(rules)); }

  void set_rules(TicketRules rules);
  // Throws InputError with the reason for the spectator.
  [[nodiscard]] std::shared_ptr<Admission> admit_spectator(std::chrono::sys_seconds now, const std::string& token);

 private:
  struct TicketUse {
    std::deque<Admission*> sessions;  // Oldest first. Never empty.
    std::chrono::sys_seconds replacement_time;
  };

  [[nodiscard]] bool is_in_use(std::chrono::sys_seconds now, const Ticket& ticket);
  // Requires the mutex.
  void replace_excess_sessions(std::chrono::sys_seconds now, const Ticket& ticket);

  std::mutex mutex_;
  std::shared_ptr<const TicketRules> rules_;
  std::map<std::string, TicketUse> uses_;  // By ticket id.
};

}  // namespace viewcast
