using System.Runtime.InteropServices;

namespace Viewcast;

/// <summary>Defers the destroy function until calls on other threads have returned, and refuses later calls.</summary>
internal sealed class NativeHandle : SafeHandle
{
    private readonly Action<IntPtr> _destroy;
    private long _generation;

    public NativeHandle(IntPtr pointer, Action<IntPtr> destroy) : base(IntPtr.Zero, ownsHandle: true)
    {
        _destroy = destroy;
        SetHandle(pointer);
    }

    public override bool IsInvalid => handle == IntPtr.Zero;

    /// <summary>Precedes a call that returns the library's memory, and ends the lease of the previous one.</summary>
    public Lease RenewLease()
    {
        // A span does not keep this handle reachable, so only Dispose may free the memory from now on.
        if (_generation == 0) GC.SuppressFinalize(this);
        return new(this, ++_generation);
    }

    /// <summary>Runs a call and copies its result, while no other thread can repeat it or destroy the handle.</summary>
    public T CopyResult<T>(Func<T> callAndCopy) => CopyResult(callAndCopy, static call => call());

    public T CopyResult<TArgument, T>(TArgument argument, Func<TArgument, T> callAndCopy)
    {
        bool isReferenced = false;
        try
        {
            DangerousAddRef(ref isReferenced);
            lock (this) return callAndCopy(argument);
        }
        finally
        {
            if (isReferenced) DangerousRelease();
        }
    }

    protected override bool ReleaseHandle()
    {
        _destroy(handle);
        return true;
    }

    internal readonly struct Lease
    {
        private readonly NativeHandle? _owner;
        private readonly long _generation;

        public Lease(NativeHandle owner, long generation) => (_owner, _generation) = (owner, generation);

        public unsafe void* CheckPointer(void* pointer) =>
            _owner is { IsClosed: false } && _owner._generation == _generation
                ? pointer
                : throw new InvalidOperationException("the result was invalidated by a later call or by Dispose");

        public unsafe ReadOnlySpan<T> GetSpan<T>(void* pointer, nuint count) => new(CheckPointer(pointer), (int)count);
    }
}
