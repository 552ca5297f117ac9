// The declarations of tracks.h. A C bool is a byte, so that no struct is marshalled.
using System.Runtime.InteropServices;

namespace Viewcast;

internal static unsafe partial class Native
{
    internal struct viewcast_track_client_options
    {
        public viewcast_connection_options connection;
        public byte* format;
        public uint bits_per_second;
        public uint messages_per_second;
    }

    internal struct viewcast_track_info
    {
        public byte* track;
        public byte* format;
        public uint bits_per_second;
        public uint messages_per_second;
        public TrackState state;
        public long route_delay_us;
        public long idle_report_time_us;
        public ulong idle_report_epoch;
        public ulong idle_report_sequence;
        public ulong pending_message_count;
        public long complete_time_us;
    }

    internal struct viewcast_track_message
    {
        public byte* track;
        public byte* format;
        public void* payload;
        public nuint payload_size;
        public ulong epoch;
        public ulong sequence;
        public long capture_time_us;
        public long capture_time_error_us;
        public byte is_deadline_verified;
        public uint bits_per_second;
        public uint messages_per_second;
        public byte is_late;
        public TrackGap gap;
        public ulong gap_message_count;
    }

    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_create_with_size(
        viewcast_track_client_options* options, nuint options_size, out IntPtr client);
    [DllImport(ClientLibrary)]
    internal static extern void viewcast_track_client_destroy(IntPtr client);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_flush(NativeHandle client);
    [DllImport(ClientLibrary)]
    internal static extern long viewcast_track_client_get_time_us(NativeHandle client);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_get_space_clock(
        NativeHandle client, long* offset_us, long* error_us);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_publish_message(
        NativeHandle client, void* payload, nuint payload_size, long capture_time_us);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_publish_message_with_error(
        NativeHandle client, void* payload, nuint payload_size, long capture_time_us, long capture_time_error_us);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_set_subscriptions(
        NativeHandle client, byte** tracks, nuint track_count);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_set_reliable_subscriptions(
        NativeHandle client, byte** tracks, nuint track_count);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_list_tracks(
        NativeHandle client, viewcast_track_info*** tracks, nuint* track_count);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_list_unreachable_sites(
        NativeHandle client, byte*** site_names, nuint* site_count);
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_get_track_state_name(TrackState state);
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_get_track_gap_name(TrackGap gap);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_poll(NativeHandle client, viewcast_track_message** message);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_track_client_wait(NativeHandle client, long timeout_us);
    [DllImport(ClientLibrary)]
    internal static extern int viewcast_track_client_get_file_descriptor(NativeHandle client);
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_track_client_get_connection_error(NativeHandle client);
}
