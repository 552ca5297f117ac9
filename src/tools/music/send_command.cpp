#include <fmt/core.h>
#include <poll.h>

#include "core/base/error.h"
#include "platform/runtime/process_clock.h"
#include "tools/music/music_command.h"
#include "tools/music/music_commands.h"
#include "tools/osc/osc_socket.h"

namespace viewcast::music {
namespace {

// Covers the decoding of the longest piece.
constexpr Duration kAnswerTimeout = 120s;

}  // namespace

std::string send_command(const std::string& player_address, std::string_view name,
                         const std::vector<osc::Argument>& arguments, std::optional<Duration> space_time) {
  const ByteVector message = osc::encode_message(fmt::format("{}{}", kCommandPrefix, name), arguments);
  parse_command({.bytes = message});
  // The player would apply a command at once if its time is long past.
  if (space_time) osc::check_space_time(*space_time, sample_wall_clock().value);
  const SocketAddress address = osc::resolve_osc_address(player_address);
  std::optional<osc::Datagram> answer;
  try {
    osc::Socket socket = osc::Socket::connect_to(address);
    if (const auto error =
            socket.send_datagram(space_time ? osc::encode_bundle(message, *space_time) : message, address))
      throw std::system_error(error);
    pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
    poll(&descriptor, 1, kAnswerTimeout / 1ms);
    answer = socket.poll_datagram();
    if (!answer) throw std::system_error(std::make_error_code(std::errc::timed_out));
  } catch (const std::system_error& error) {
    throw std::runtime_error(
        fmt::format("no `viewcast music serve` answers at {}: {}", player_address, error.code().message()));
  }
  for (const osc::Message& reply : osc::split_packet(answer->bytes)) {
    const std::vector<osc::Argument> values = reply.read_arguments();
    const auto* text = values.empty() ? nullptr : std::get_if<std::string>(&values.back());
    if (text != nullptr && reply.get_address() == osc::kErrorAddress) throw InputError(*text);
    if (text != nullptr && reply.get_address() == kAnswerAddress) return *text;
  }
  throw std::runtime_error(fmt::format("the answer from {} is not that of a music player", player_address));
}

}  // namespace viewcast::music
