#include "platform/runtime/asio_udp_host.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/windows/object_handle.hpp>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "platform/runtime/fallback_limits.h"
#include "platform/runtime/poll_timer.h"
#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;
using boost::system::error_code;

constexpr int kSocketBufferSize = 8 << 20;
constexpr size_t kMaxDatagramSize = 65'536;
constexpr size_t kMaxQueuedSize = size_t{64} << 10;
// After a stall, the backlog is read before timers run, for at most this long.
constexpr Duration kMaxReceiveTime = 4ms;

template <int Level, int Name>
using IntegerOption = asio::detail::socket_option::integer<Level, Name>;

#ifdef _WIN32

// Stops Asio from calling WSAStartup while the DLL is being loaded, which can deadlock.
[[gnu::init_priority(101)]] const asio::detail::winsock_init<>::manual kManualWinsockStartup;

// Winsock and the DLL stay loaded, because a name lookup may outlive its client.
void initialize_sockets() {
  WSADATA data{};
  if (const int status = WSAStartup(MAKEWORD(2, 2), &data); status != 0) {
    throw std::system_error(status, std::system_category(), "WSAStartup");
  }
  HMODULE library = nullptr;
  GetModuleHandleExW(GET_MODULE_HANDLE_EX_FLAG_PIN | GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS,
                     reinterpret_cast<LPCWSTR>(&kManualWinsockStartup), &library);
}

void set_system_options(udp::socket& socket) {
  socket.set_option(IntegerOption<IPPROTO_IP, IP_DONTFRAGMENT>(1));
  socket.set_option(IntegerOption<IPPROTO_IPV6, IPV6_DONTFRAG>(1));
  // By default, each ICMP error from a stopped gateway fails a receive call: SIO_UDP_CONNRESET, SIO_UDP_NETRESET.
  for (const DWORD control_code : {_WSAIOW(IOC_VENDOR, 12), _WSAIOW(IOC_VENDOR, 15)}) {
    BOOL is_reported = FALSE;
    DWORD output_size = 0;
    WSAIoctl(socket.native_handle(), control_code, &is_reported, sizeof(is_reported), nullptr, 0, &output_size, nullptr,
             nullptr);
  }
}

class TimerWaiter {
 public:
  TimerWaiter(asio::io_context& context, const PollTimer& timer) : handle_(context) {
    const HANDLE process = GetCurrentProcess();
    HANDLE copy = nullptr;
    if (DuplicateHandle(process, timer.get_handle(), process, &copy, 0, FALSE, DUPLICATE_SAME_ACCESS) == 0) {
      throw std::system_error(static_cast<int>(GetLastError()), std::system_category(), "DuplicateHandle");
    }
    handle_.assign(copy);
  }
  void start_wait(auto handler) { handle_.async_wait(handler); }

 private:
  asio::windows::object_handle handle_;
};

#else

void initialize_sockets() {}

void set_system_options(udp::socket& socket) {
  socket.set_option(IntegerOption<IPPROTO_IP, IP_MTU_DISCOVER>(IP_PMTUDISC_PROBE));
  socket.set_option(IntegerOption<IPPROTO_IPV6, IPV6_MTU_DISCOVER>(IPV6_PMTUDISC_PROBE));
}

class TimerWaiter {
 public:
  TimerWaiter(asio::io_context& context, const PollTimer& timer)
      : descriptor_(context, check_system_call(fcntl(timer.get_file_descriptor(), F_DUPFD_CLOEXEC, 0), "fcntl")) {}
  void start_wait(auto handler) { descriptor_.async_wait(asio::posix::descriptor_base::wait_read, handler); }

 private:
  asio::posix::stream_descriptor descriptor_;
};

#endif

// kFailed lasts until the timer expires, so that a permanent error cannot make the loop spin.
enum class ReceiveState : uint8_t { kIdle, kPending, kCompleted, kFailed };

// A pending receive operation shares the ownership, because it writes to `datagram` and `source`.
struct SocketEntry {
  explicit SocketEntry(asio::io_context& context) : socket(context, udp::v6()) {
    socket.set_option(asio::ip::v6_only(false));
    socket.set_option(udp::socket::receive_buffer_size(kSocketBufferSize));
    socket.set_option(udp::socket::send_buffer_size(kSocketBufferSize));
    set_system_options(socket);
    socket.non_blocking(true);
    socket.bind({udp::v6(), 0});
  }

  udp::socket socket;
  ByteVector datagram = ByteVector(kMaxDatagramSize);
  udp::endpoint source;
  size_t datagram_size = 0;
  ReceiveState receive_state = ReceiveState::kIdle;
  TimePoint receive_time = read_process_clock();
};

}  // namespace

class AsioUdpHost::Implementation {
 public:
  Implementation() { sockets_.emplace(0, main_socket_); }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() {
    for (const auto& [socket_id, entry] : sockets_) close_socket(*entry);
  }

  uint16_t open_fallback_socket(TimePoint now) {
    const uint16_t open_id = sockets_.contains(newest_id_) ? newest_id_ : 0;
    if (now - open_time_ < kFallbackPortLifetime || sockets_.size() > kMaxFallbackSocketCount) return open_id;
    open_time_ = now;
    const auto socket_id = static_cast<uint16_t>((newest_id_ % UINT16_MAX) + 1);
    try {
      sockets_.try_emplace(socket_id, std::make_shared<SocketEntry>(context_));
    } catch (const boost::system::system_error&) {  // No socket or port is free.
      return open_id;
    }
    return newest_id_ = socket_id;
  }

  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size) {
    if (queued_bytes_.size() + size > kMaxQueuedSize) send_datagrams();
    queued_datagrams_.push_back({.destination = {asio::ip::address_v6(destination.ip), destination.port},
                                 .socket_id = destination.socket_id,
                                 .size = size});
    queued_bytes_.resize(queued_bytes_.size() + size);
    return MutableByteSpan(queued_bytes_).last(size);
  }

  void run_endpoint(Endpoint& endpoint) {
    while (true) {
      context_.poll();
      for (const auto& [socket_id, entry] : sockets_) receive_datagrams(endpoint, socket_id, *entry);
      close_idle_sockets(read_process_clock());
      timer_.set_time(endpoint.advance(read_process_clock()));
      send_datagrams();
      if (std::exchange(is_stop_requested_, false)) return;
      start_operations();
      context_.run_one();
    }
  }

  void wake_loop() {
    if (!is_wakeup_pending_.exchange(true)) asio::post(context_, [this] { is_wakeup_pending_ = false; });
  }

  [[nodiscard]] size_t get_receive_buffer_size() const {
    udp::socket::receive_buffer_size size;
    main_socket_->socket.get_option(size);
    return static_cast<size_t>(size.value());
  }

  void request_stop() {
    asio::post(context_, [this] { is_stop_requested_ = true; });
  }

 private:
  struct QueuedDatagram {
    udp::endpoint destination;
    uint16_t socket_id = 0;
    size_t size = 0;
  };

  static void close_socket(SocketEntry& entry) {
    error_code error;
    std::ignore = entry.socket.close(error);
  }

  void close_idle_sockets(TimePoint now) {
    std::erase_if(sockets_, [now](const auto& item) {
      if (item.first == 0 || now - item.second->receive_time <= kFallbackIdleTimeout) return false;
      close_socket(*item.second);
      return true;
    });
  }

  void start_operations() {
    if (!std::exchange(is_timer_awaited_, true)) {
      timer_waiter_.start_wait([this](const error_code& /*error*/) {
        is_timer_awaited_ = false;
        for (const auto& [socket_id, entry] : sockets_) {
          if (entry->receive_state == ReceiveState::kFailed) entry->receive_state = ReceiveState::kIdle;
        }
      });
    }
    for (const auto& item : sockets_) {
      const std::shared_ptr<SocketEntry>& entry = item.second;
      if (entry->receive_state != ReceiveState::kIdle) continue;
      entry->receive_state = ReceiveState::kPending;
      entry->socket.async_receive_from(
          asio::buffer(entry->datagram), entry->source, [entry](const error_code& error, size_t size) {
            entry->receive_state = error ? ReceiveState::kFailed : ReceiveState::kCompleted;
            entry->datagram_size = size;
          });
    }
  }

  static void receive_datagrams(Endpoint& endpoint, uint16_t socket_id, SocketEntry& entry) {
    if (entry.receive_state != ReceiveState::kCompleted) return;
    entry.receive_state = ReceiveState::kIdle;
    const TimePoint end_time = read_process_clock() + kMaxReceiveTime;
    for (error_code error; !error;) {
      entry.receive_time = read_process_clock();
      const SocketAddress source{
          .ip = entry.source.address().to_v6().to_bytes(), .port = entry.source.port(), .socket_id = socket_id};
      endpoint.receive_datagram(entry.receive_time, source, MutableByteSpan(entry.datagram).first(entry.datagram_size));
      if (entry.receive_time >= end_time) return;
      entry.datagram_size = entry.socket.receive_from(asio::buffer(entry.datagram), entry.source, 0, error);
    }
  }

  // A datagram that the system refuses is lost, as on the network.
  void send_datagrams() {
    const uint8_t* bytes = queued_bytes_.data();
    for (const auto& [destination, socket_id, size] : queued_datagrams_) {
      const auto item = sockets_.find(socket_id);
      error_code error;
      (item == sockets_.end() ? main_socket_ : item->second)
          ->socket.send_to(asio::buffer(bytes, size), destination, 0, error);
      bytes += size;
    }
    queued_datagrams_.clear();
    queued_bytes_.clear();
  }

  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  const std::shared_ptr<SocketEntry> main_socket_ = std::make_shared<SocketEntry>(context_);
  std::map<uint16_t, std::shared_ptr<SocketEntry>> sockets_;  // By SocketAddress::socket_id.
  uint16_t newest_id_ = 0;
  TimePoint open_time_ = kDistantPast;  // Of the newest fallback socket.
  PollTimer timer_;                     // Asio's own timers have the 15.6 ms resolution of the Windows system timer.
  TimerWaiter timer_waiter_{context_, timer_};
  bool is_timer_awaited_ = false;
  bool is_stop_requested_ = false;
  std::atomic<bool> is_wakeup_pending_ = false;
  std::vector<QueuedDatagram> queued_datagrams_;
  ByteVector queued_bytes_;
};

AsioUdpHost::AsioUdpHost() {
  initialize_sockets();
  implementation_ = std::make_unique<Implementation>();
}

AsioUdpHost::~AsioUdpHost() = default;

MutableByteSpan AsioUdpHost::allocate_datagram(const SocketAddress& destination, size_t size) {
  return implementation_->allocate_datagram(destination, size);
}

uint16_t AsioUdpHost::open_fallback_socket(TimePoint now) {
  return implementation_->open_fallback_socket(now);
}

void AsioUdpHost::run_endpoint(Endpoint& endpoint) {
  implementation_->run_endpoint(endpoint);
}

void AsioUdpHost::request_stop() {
  implementation_->request_stop();
}

void AsioUdpHost::request_advance() {
  implementation_->wake_loop();
}

size_t AsioUdpHost::get_receive_buffer_size() const {
  return implementation_->get_receive_buffer_size();
}

}  // namespace viewcast
