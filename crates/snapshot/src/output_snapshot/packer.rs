//! Compresses and decompresses without the C library's allocator, whose lock a waiting thread may hold.

use std::ffi::c_void;

use zstd::zstd_safe::zstd_sys;

const LEVEL: i32 = 1;

pub struct Packer {
    workspace: Vec<u64>,
    context: *mut zstd_sys::ZSTD_CCtx,
}

impl Packer {
    pub fn new() -> Self {
        // SAFETY: the workspace is as large and as aligned as the library asks, and does not move.
        unsafe {
            let bytes = zstd_sys::ZSTD_estimateCCtxSize(LEVEL);
            let mut workspace = Vec::<u64>::with_capacity(bytes.div_ceil(8));
            let context = zstd_sys::ZSTD_initStaticCCtx(workspace.as_mut_ptr().cast::<c_void>(), bytes);
            Packer { workspace, context }
        }
    }

    /// Adds one frame to `out`.
    pub fn pack(&mut self, bytes: &[u8], out: &mut Vec<u8>) {
        assert!(!self.context.is_null() && self.workspace.capacity() > 0);
        out.reserve(zstd::zstd_safe::compress_bound(bytes.len()));
        let room = out.spare_capacity_mut();
        // SAFETY: it reads and writes within those two, and says how much it has written.
        unsafe {
            let (to, from) = (room.as_mut_ptr().cast(), bytes.as_ptr().cast());
            let written = zstd_sys::ZSTD_compressCCtx(self.context, to, room.len(), from, bytes.len(), LEVEL);
            assert!(zstd_sys::ZSTD_isError(written) == 0, "there was room for the worst case");
            out.set_len(out.len() + written);
        }
    }
}

// SAFETY: the compressor's context is only memory, which goes with it.
unsafe impl Send for Packer {}
// SAFETY: nothing is done with it through a shared reference.
unsafe impl Sync for Packer {}

pub struct Unpacker(Vec<u64>);

impl Unpacker {
    pub fn new() -> Self {
        // SAFETY: it only computes.
        Unpacker(Vec::with_capacity(unsafe { zstd_sys::ZSTD_estimateDCtxSize() }.div_ceil(8)))
    }

    /// The caller must check what comes out, since a damaged frame leaves anything there.
    pub fn unpack(&mut self, frame: &[u8], out: &mut [u8]) {
        // SAFETY: the workspace is as large and as aligned as the library asks. It reads and writes within the three.
        unsafe {
            let context = zstd_sys::ZSTD_initStaticDCtx(self.0.as_mut_ptr().cast(), self.0.capacity() * 8);
            assert!(!context.is_null());
            zstd_sys::ZSTD_decompressDCtx(
                context,
                out.as_mut_ptr().cast(),
                out.len(),
                frame.as_ptr().cast(),
                frame.len(),
            );
        }
    }
}
