// The xShmLock. A connection claims a snapshot for as long as it holds any slot. The write slot is
// a word of the picket_lock_table. The read slots are private, except for what a checkpoint and a
// restart of the WAL ask the engine about other readers.
#include <stddef.h>
#include <sys/param.h>

#include "glue.h"
#include "serialize.h"

// Shared locks have their own bits in held_slots, because a checkpoint can lock and unlock the slot
// that its connection holds for a read.
enum { FIRST_SHARED_BIT = RESTART_SLOTS + 1 };

static bool holds_slot(const picket_file *file, int slot) {
    return file->wal->held_slots >> slot & 1;
}

static bool holds_read_slot(const picket_file *file) {
    return file->wal->held_slots >> FIRST_SHARED_BIT != 0;
}

static bool has_stale_snapshot(const picket_file *file) {
    return file->state->snapshot.commit_number != LOAD(file->shared->commit_number);
}

// Makes the head the connection's snapshot, and reports whether that has changed the index header.
// Without includes_pending it takes the last durable commit instead.
static bool claim_head(picket_file *file, bool includes_pending, uint32_t *backfill_count) {
    picket_snapshot *snapshot = &file->state->snapshot, previous = *snapshot;
    const uint64_t *number_word =
        includes_pending ? &file->shared->commit_number : &file->shared->durable_number;
    uint64_t number;
    do {
        number = LOAD(*number_word);
        STORE(file->state->claims.commit_number, number);
        *snapshot = file->shared->heads[number % HEAD_COUNT];
        *backfill_count = LOAD(file->shared->backfill_count);
        __atomic_thread_fence(__ATOMIC_ACQUIRE);
    } while (LOAD(*number_word) != number);
    *backfill_count = MIN(*backfill_count, snapshot->frame_count);
    bool has_changed = number != previous.commit_number || picket_has_divergent_index(file);
    if (has_changed) {
        picket_write_index_header(&file->wal->index, snapshot);
    }
    picket_trim_index(&file->wal->index, previous.frame_count);
    return has_changed;
}

static void release_snapshot(picket_file *file) {
    STORE(file->state->claims.read_mark, NO_READ_MARK);
    STORE(file->state->claims.commit_number, 0);
}

static int end_read(picket_file *file) {
    release_snapshot(file);
    int code =
        file->is_reader || file->state->needs_engine ? CALL_FILE(file, OP_END_TRANSACTION) : ABI_OK;
    picket_release_unused_levels(file);
    picket_return_unused_grant(file);
    picket_resume_exclusive_mode(file);
    picket_reset_virtual_tables(file);
    return code;
}

// SQLite has read the index header before this lock, and compares it again afterwards. If it has
// changed, SQLite releases the lock and takes it again. The claim lasts meanwhile, so a reader
// repeats this at most once, however often others commit.
static int begin_read(picket_file *file) {
    int code = picket_start_transaction(file);
    if (code == ABI_OK) {
        uint32_t backfill_count;
        bool has_changed = claim_head(file, picket_may_group(file), &backfill_count);
        uint32_t frame_count = file->state->snapshot.frame_count;
        STORE(file->state->claims.read_mark,
              backfill_count == frame_count ? MAIN_FILE_MARK : (int32_t)frame_count);
        if ((code = picket_check_handover(file)) == ABI_OK) {
            code = picket_guard_counters(file);
        }
        file->wal->is_relocking = has_changed && code == ABI_OK;
    }
    if (code != ABI_OK) {
        release_snapshot(file);
        picket_resume_exclusive_mode(file);
    }
    return code;
}

static int lock_shared(picket_file *file, int slot) {
    if (slot == CHECKPOINT_SLOT) { // SQLite shares this lock only to open a saved snapshot.
        return CALL_FILE(file, OP_REFUSE_SAVED_SNAPSHOT);
    }
    int code = ABI_OK;
    if (holds_slot(file, WRITE_SLOT)) { // A writer changes its read slot before its first frame.
        STORE(file->state->claims.read_mark, file->state->snapshot.frame_count);
    } else if (file->wal->is_relocking) {
        file->wal->is_relocking = false;
    } else {
        code = begin_read(file);
    }
    return code;
}

static int unlock_writer(picket_file *file) {
    picket_end_writing(file);
    int code = ABI_OK;
    if (file->state->has_frames || picket_has_divergent_index(file) ||
        !picket_may_bypass_engine(file)) {
        code = CALL_FILE(file, OP_UNLOCK_INDEX, .argument = WRITE_SLOT,
                         .offset = picket_get_indexed_frame_count(&file->wal->index));
    }
    picket_hide_indexed_frames(&file->wal->index);
    picket_release_lock(file, &file->locks->wal_writer);
    if (!picket_is_checkpointing(file)) {
        picket_release_unused_levels(file);
    }
    return code;
}

static int lock_writer(picket_file *file) {
    file->wal->expected_number = 0;
    int code = picket_check_failed_transaction(file);
    code = code == ABI_OK ? picket_guard_local_files(file) : code;
    if (code == ABI_OK && file->is_exclusive) {
        code = picket_hold_level(file, ABI_LOCK_EXCLUSIVE);
    }
    if (code == ABI_OK && !picket_may_bypass_engine(file)) {
        code = CALL_FILE(file, OP_LOCK_INDEX, .argument = WRITE_SLOT);
    }
    if (code == ABI_OK) {
        code = picket_check_lease(file);
    }
    // The snapshot lacks the pending commits. A release of the lock would pass its turn on.
    if (code == ABI_OK && !picket_may_group(file) && picket_has_pending_commits(file) &&
        has_stale_snapshot(file) && LOAD(file->locks->wal_writer) == 0) {
        (void)picket_refuse_lock(file, ABI_LOCK_RESERVED);
        return ABI_BUSY_SNAPSHOT;
    }
    if (code == ABI_OK) {
        code = picket_reserve_lock(file, &file->locks->wal_writer);
    }
    // SQLite would detect this by a change of the index header.
    if (code == ABI_OK && (has_stale_snapshot(file) || picket_has_divergent_index(file))) {
        (void)unlock_writer(file);
        (void)picket_refuse_lock(file, ABI_LOCK_RESERVED);
        code = ABI_BUSY_SNAPSHOT;
    } else if (code == ABI_OK && (code = picket_guard_provisional_reads(file)) != ABI_OK) {
        (void)unlock_writer(file);
    }
    return code;
}

// A checkpoint reads the index header after the checkpoint slot, and unless it is passive the write
// slot. It then locks the read slots that are in its way.
//
// A checkpoint opens a closed WAL with a read, which lasts if it follows BEGIN. The checkpoint then
// may neither change nor release the connection's snapshot, which blocks a restart as any other.
static int lock_for_checkpoint(picket_file *file, int slot) {
    if (holds_read_slot(file) &&
        ((slot == CHECKPOINT_SLOT && has_stale_snapshot(file)) ||
         (slot == RESTART_SLOTS && file->state->claims.read_mark != MAIN_FILE_MARK))) {
        return ABI_BUSY;
    }
    abi_int64 read_mark;
    int code = picket_restore_session(file);
    if (code == ABI_OK) {
        code = CALL_FILE(file, OP_LOCK_INDEX, .argument = slot, .result = &read_mark);
    }
    if (code == ABI_OK && slot == WRITE_SLOT) {
        code = picket_reserve_lock(file, &file->locks->wal_writer);
    }
    if (code != ABI_OK || slot >= MAIN_FILE_SLOT) {
        return code;
    }
    uint32_t backfill_count = LOAD(file->shared->backfill_count);
    backfill_count = MIN(backfill_count, file->state->snapshot.frame_count);
    if (!holds_read_slot(file)) {
        claim_head(file, true, &backfill_count); // A checkpoint reads no page.
    } else if (slot == WRITE_SLOT && has_stale_snapshot(file)) {
        picket_release_lock(file, &file->locks->wal_writer);
        return ABI_BUSY;
    }
    picket_prepare_index_checkpoint(&file->wal->index, backfill_count, read_mark);
    return ABI_OK;
}

static int lock_exclusive(picket_file *file, int slot) {
    file->wal->salt = picket_get_index_salt(&file->wal->index);
    if (slot == CHECKPOINT_SLOT || picket_is_checkpointing(file)) {
        return lock_for_checkpoint(file, slot);
    }
    if (slot != RESTART_SLOTS) {
        return slot == WRITE_SLOT ? lock_writer(file) : ABI_OK;
    }
    // Every writer tries a restart, because its index shows all frames as backfilled.
    return file->state->claims.read_mark == MAIN_FILE_MARK
               ? CALL_FILE(file, OP_LOCK_INDEX, .argument = slot)
               : ABI_BUSY;
}

static int unlock_exclusive(picket_file *file, int slot) {
    picket_wal_index *index = &file->wal->index;
    switch (slot) {
    case WRITE_SLOT:
        return unlock_writer(file);
    case CHECKPOINT_SLOT:
        if (!holds_read_slot(file)) {
            release_snapshot(file);
        }
        picket_hide_indexed_frames(index);
        break;
    case MAIN_FILE_SLOT:
        break;
    case RESTART_SLOTS:
        if (picket_get_index_salt(index) == file->wal->salt) {
            return ABI_OK;
        }
        picket_clear_indexed_frames(index);
        break;
    default:
        return ABI_OK;
    }
    return CALL_FILE(file, OP_UNLOCK_INDEX, .argument = slot,
                     .offset = picket_get_indexed_backfill_count(index));
}

int picket_lock_index(abi_file *base, int first_slot, int slot_count, int flags) {
    picket_file *file = (picket_file *)base;
    if (picket_is_forked(file->vfs)) {
        return ABI_IOERR;
    }
    picket_drop_page_copy(file);
    picket_wal *wal = file->wal;
    int slot = slot_count > 1 ? RESTART_SLOTS : first_slot;
    int mask = 1 << (flags & ABI_SHM_EXCLUSIVE ? slot : FIRST_SHARED_BIT + slot);
    if (!(flags & ABI_SHM_UNLOCK)) {
        file->is_restarting = false;
        int code = flags & ABI_SHM_EXCLUSIVE ? lock_exclusive(file, slot) : lock_shared(file, slot);
        wal->held_slots |= code == ABI_OK ? mask : 0;
        return picket_record_lock_result(file, code);
    }
    if (!(wal->held_slots & mask)) {
        return ABI_OK;
    }
    wal->held_slots &= ~mask;
    if (flags & ABI_SHM_EXCLUSIVE) {
        return unlock_exclusive(file, slot);
    }
    return wal->held_slots == 0 && !wal->is_relocking ? end_read(file) : ABI_OK;
}
