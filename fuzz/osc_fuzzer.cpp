// Any datagram is an InputError or a list of messages, and any command an InputError or a change of the playhead.
#include "core/base/error.h"
#include "tools/audio/music_message.h"
#include "tools/music/playhead.h"

namespace viewcast {
namespace {

void apply_command(const music::Command& command, music::Playhead& playhead) {
  if (command.action == music::Action::kTempo) playhead.set_tempo(command.tempo);
  if (command.action == music::Action::kSeek) playhead.set_position(command.position_s);
  if (command.action == music::Action::kCountIn) playhead.start_count_in(command.beat_count);
  if (command.action == music::Action::kPlay) playhead.start_playing();
  if (command.action == music::Action::kPause) playhead.pause_playing();
}

void run_input(ByteSpan input) {
  if (const auto message = audio::parse_music_message(input))
    VIEWCAST_ASSERT(std::ranges::equal(audio::encode_music_message(*message), input));
  music::Playhead playhead;
  playhead.set_piece({.samples = std::vector<int16_t>(1000)}, std::nullopt);
  try {
    for (const osc::Message& message : osc::split_packet(input)) {
      VIEWCAST_ASSERT(message.get_address().size() < message.bytes.size());
      static_cast<void>(message.read_arguments());
      if (message.get_address().starts_with(music::kCommandPrefix))
        apply_command(music::parse_command(message), playhead);
      std::vector<int16_t> samples;
      playhead.render_samples(200, samples);
    }
  } catch (const InputError& error) {
    VIEWCAST_ASSERT(*error.what() != '\0');
  }
}

}  // namespace
}  // namespace viewcast

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  viewcast::run_input({data, size});
  return 0;
}
