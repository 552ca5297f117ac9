// The declarations of viewcast.h. A C bool is a byte, so that no struct is marshalled.
using System.Runtime.InteropServices;

namespace Viewcast;

internal static unsafe partial class Native
{
    private const string ClientLibrary = "viewcast";

    internal struct viewcast_connection_options
    {
        public byte** gateway_addresses;
        public nuint gateway_count;
        public byte* credential_path;
    }

    internal struct viewcast_publisher_options
    {
        public viewcast_connection_options connection;
        public double frames_per_second;
        public double sensor_frames_per_second;
        public double max_tick_slew_ppm;
        public double* layer_utilities;
        public nuint layer_count;
    }

    internal struct viewcast_layer
    {
        public void* payload;
        public nuint payload_size;
        public byte is_keyframe;
    }

    internal struct viewcast_outgoing_frame
    {
        public void* payload;
        public nuint payload_size;
        public long capture_time_us;
        public long tick_time_us;
        public byte is_keyframe;
        public viewcast_layer* upper_layers;
        public nuint upper_layer_count;
        public long capture_time_error_us;
    }

    internal struct viewcast_publisher_status
    {
        public byte is_connected;
        public double frames_per_second;
        public ulong published_frame_count;
        public ulong skipped_exposure_count;
        public double sensor_frames_per_second;
        public long publish_delay_us;
        public byte has_grid;
        public byte is_replaced;
        public nuint requested_layer_count;
        public byte is_off_air;
    }

    internal struct viewcast_layer_advice
    {
        public byte is_requested;
        public ulong target_bits_per_second;
        public nuint max_frame_size;
        public nuint max_keyframe_size;
    }

    internal struct viewcast_viewer_options
    {
        public viewcast_connection_options connection;
        public byte* ranker;
        public long deadline_us;
        public SyncScope sync_scope;
        public byte accepts_partial_frames;
    }

    internal struct viewcast_pose
    {
        public fixed float orientation[4];
        public fixed float position[3];
    }

    internal struct viewcast_viewpoint
    {
        public SpacePose pose;
        public float fov_radians;
        public nuint max_stream_count;
        public uint resolution_pixels;
        public double aspect_ratio;
    }

    internal struct viewcast_camera_layout
    {
        public ushort camera_index;
        public SpacePose pose;
        public float horizontal_fov_radians;
        public float vertical_fov_radians;
    }

    internal struct viewcast_site_layout
    {
        public byte* site_name;
        public fixed float stage[3];
        public viewcast_camera_layout* cameras;
        public nuint camera_count;
        public float* dancer_positions;
        public nuint dancer_count;
        public float stage_yaw_radians;
    }

    internal struct viewcast_refusal_detail
    {
        public RefusalCause cause;
        public byte* site;
        public byte* peer_site;
        public long delay_us;
        public byte* message;
        public long delay_limit_us;
        public ulong capacity_bits_per_second;
        public uint loss_percent;
    }

    internal struct viewcast_frame
    {
        public byte* stream;
        public void* payload;
        public nuint payload_size;
        public ulong epoch;
        public ulong sequence;
        public long capture_time_us;
        public long source_capture_time_us;
        public byte is_keyframe;
        public viewcast_layer* upper_layers;
        public nuint upper_layer_count;
        public nuint published_layer_count;
        public viewcast_refusal_detail* missing_layer;
    }

    internal struct viewcast_event
    {
        public ViewerEventType type;
        public ulong view_id;
        public byte** ranking;
        public nuint ranking_length;
        public byte* stream;
        public byte is_granted;
        public RefusalReason reason;
        public viewcast_frame* frames;
        public nuint frame_count;
        public viewcast_refusal_detail* detail;
        public long worst_case_spread_us;
        public byte is_deadline_verified;
        public byte is_window_verified;
    }

    internal struct viewcast_viewer_status
    {
        public byte is_connected;
        public ulong instant_count;
        public ulong delivered_frame_count;
        public ulong late_frame_count;
        public ulong expired_frame_count;
        public ulong overtaken_frame_count;
        public ulong unranked_frame_count;
        public ulong rank_order_frame_count;
        public ulong unsynchronized_frame_count;
        public ulong undecodable_frame_count;
        public ulong malformed_frame_count;
    }

    internal struct viewcast_struct_sizes
    {
        public nuint struct_sizes;
        public nuint publisher_options;
        public nuint layer;
        public nuint outgoing_frame;
        public nuint publisher_status;
        public nuint viewer_options;
        public nuint viewpoint;
        public nuint camera_layout;
        public nuint site_layout;
        public nuint frame;
        public nuint @event;
        public nuint viewer_status;
        public nuint layer_advice;
    }

    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_get_last_error();
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_get_version();
    [DllImport(ClientLibrary)]
    internal static extern void viewcast_publisher_destroy(IntPtr publisher);
    [DllImport(ClientLibrary)]
    internal static extern long viewcast_publisher_get_time_us(NativeHandle publisher);
    [DllImport(ClientLibrary)]
    internal static extern long viewcast_publisher_take_tick_us(NativeHandle publisher);
    [DllImport(ClientLibrary)]
    internal static extern void viewcast_publisher_wait_until(NativeHandle publisher, long time_us);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_publisher_select_exposure(
        NativeHandle publisher, long capture_time_us, byte* is_selected);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_publisher_set_lookahead(NativeHandle publisher, long lookahead_us);
    [DllImport(ClientLibrary)]
    internal static extern byte viewcast_publisher_take_keyframe_request(NativeHandle publisher);
    [DllImport(ClientLibrary)]
    internal static extern byte viewcast_publisher_take_layer_keyframe_request(
        NativeHandle publisher, nuint layer_index);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_publisher_get_layer_advice(
        NativeHandle publisher, nuint layer_index, viewcast_layer_advice* advice);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_publisher_publish_frame(
        NativeHandle publisher, viewcast_outgoing_frame* frame);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_publisher_get_status(
        NativeHandle publisher, viewcast_publisher_status* status);
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_publisher_get_connection_error(NativeHandle publisher);
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_get_reason_name(RefusalReason reason);
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_get_cause_name(RefusalCause cause);
    [DllImport(ClientLibrary)]
    internal static extern void viewcast_viewer_destroy(IntPtr viewer);
    [DllImport(ClientLibrary)]
    internal static extern long viewcast_viewer_get_time_us(NativeHandle viewer);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_set_ranking(NativeHandle viewer, byte** streams, nuint stream_count);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_set_pose(NativeHandle viewer, viewcast_viewpoint* viewpoint);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_set_layout(
        NativeHandle viewer, viewcast_site_layout* sites, nuint site_count);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_get_layout(
        NativeHandle viewer, viewcast_site_layout** sites, nuint* site_count);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_get_stage_yaw(
        NativeHandle viewer, byte* site_name, float* yaw_radians);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_set_layer_limit(
        NativeHandle viewer, byte* stream, nuint max_layer_count);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_request_keyframe(NativeHandle viewer, byte* stream, nuint layer_index);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_poll(NativeHandle viewer, viewcast_event* @event);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_wait(NativeHandle viewer, long timeout_us);
    [DllImport(ClientLibrary)]
    internal static extern int viewcast_viewer_get_file_descriptor(NativeHandle viewer);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_get_status(NativeHandle viewer, viewcast_viewer_status* status);
    [DllImport(ClientLibrary)]
    internal static extern byte* viewcast_viewer_get_connection_error(NativeHandle viewer);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_publisher_create_with_sizes(
        viewcast_publisher_options* options, viewcast_struct_sizes* sizes, out IntPtr publisher);
    [DllImport(ClientLibrary)]
    internal static extern Result viewcast_viewer_create_with_sizes(
        viewcast_viewer_options* options, viewcast_struct_sizes* sizes, out IntPtr viewer);

    internal static viewcast_struct_sizes GetStructSizes() => new()
    {
        struct_sizes = (nuint)sizeof(viewcast_struct_sizes),
        publisher_options = (nuint)sizeof(viewcast_publisher_options),
        layer = (nuint)sizeof(viewcast_layer),
        outgoing_frame = (nuint)sizeof(viewcast_outgoing_frame),
        publisher_status = (nuint)sizeof(viewcast_publisher_status),
        viewer_options = (nuint)sizeof(viewcast_viewer_options),
        viewpoint = (nuint)sizeof(viewcast_viewpoint),
        camera_layout = (nuint)sizeof(viewcast_camera_layout),
        site_layout = (nuint)sizeof(viewcast_site_layout),
        frame = (nuint)sizeof(viewcast_frame),
        @event = (nuint)sizeof(viewcast_event),
        viewer_status = (nuint)sizeof(viewcast_viewer_status),
        layer_advice = (nuint)sizeof(viewcast_layer_advice),
    };
}
