// The entries of a session's two journals, and the records in them.
//
//   entry:  | journal::BatchPart | size | in LZ4: | size, kind, record | ... | |
#pragma once

#include <functional>

#include "journal/batches.h"

namespace headroom::fix {

// The numbers are stored.
enum class Kind : std::uint8_t {
    // Of these, only `reset` and `counters` are still written. Earlier releases' files have them.
    short_numbers,
    whole_message,
    reset,
    loose_ticket,
    counters,
    loose_change,
    untold,
    told,
    unconfirmed,

    owner,
    numbers,
    ticket,
    status,
    names,
    reserved,
    era,
    message,
    owed,
    posted,
    receipts,
    pulse,
    page,
    holder,
    names_ahead,
    doubted_names,
};

// The check's thread fills `plain`. The keepers' thread makes `packed`, which the first may read
// once the entry is saved.
struct Entry {
    Buffer plain;
    Buffer packed;
    std::size_t used = 0;  // Of `plain`.

    [[nodiscard]] Bytes records() const {
        return Bytes(plain).first(used).subspan(sizeof(journal::BatchPart));
    }
    void begin(bool begins_batch);
    void add(Kind kind, Bytes head, Bytes tail = {});
    void end_batch();
    Bytes pack();
};

template <wire::Flat Value>
Bytes bytes_of(const Value& value) {
    return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}
inline Bytes bytes_of(std::string_view text) {
    return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view text_in(Bytes bytes) {
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Result<> unpack(Bytes packed, Buffer& plain);
inline Bytes records_in(const Buffer& plain) {
    return Bytes(plain).subspan(sizeof(journal::BatchPart));
}

// False if they are malformed.
template <class Visitor>
bool for_each_record(Bytes records, Visitor&& visit) {
    while (!records.empty()) {
        std::uint32_t size = 0;
        if (!wire::take(records, size) || size == 0 || size > records.size()) return false;
        visit(static_cast<Kind>(records.front()), records.subspan(1, size - 1));
        records = records.subspan(size);
    }
    return true;
}

using RecordVisitor = std::function<void(Kind, Bytes)>;

// Takes a journal's entries in order, from any of them on, and visits each whole batch's records.
class BatchReader {
public:
    explicit BatchReader(RecordVisitor visit);
    Result<> take(Bytes entry);

private:
    RecordVisitor visit_;
    journal::BatchJoiner joiner_;
    Buffer plain_;
};

}  // namespace headroom::fix
