#include "records/codec.h"

#include "base/prefetch.h"

namespace headroom::records {
namespace {

constexpr std::size_t record_bytes_max = 224;  // Without its labels.

// A record's first byte: its kind in the low two bits, and these.
constexpr std::uint8_t kind_mask = 3;
constexpr std::uint8_t sells = 1 << 2;
constexpr std::uint8_t at_market = 1 << 3;
constexpr std::uint8_t amends = 1 << 4;
constexpr std::uint8_t new_connection = 1 << 5;
constexpr std::uint8_t own_charge = 1 << 6;  // The charge is not quantity x unit charge.
constexpr std::uint8_t new_incarnation = 1 << 7;
constexpr int report_shift = 2;          // Reports use bits 2 to 5 for their kind.
constexpr std::uint8_t caused = 1 << 6;  // For a report: somebody asked for this cancel.
// An answer's first byte has no bit to spare, so a record that needs any of these has one more
// byte in front. It is the first byte of a voiding, with them set.
constexpr std::uint8_t mark_mask = 3 << report_shift;
constexpr std::uint8_t handled = 1 << 4;   // The handling follows the record.
constexpr std::uint8_t labelled = 1 << 5;  // And then the labels.
// In front of an answer, it has no market price. In front of a report, that is a cancel request.
constexpr std::uint8_t unusual = 1 << 6;
// The venue follows the labels. By itself this bit would be a voiding's, so those may be empty.
constexpr std::uint8_t routed = 1 << 7;
constexpr std::uint8_t front_mask = mark_mask | handled | labelled | unusual;

constexpr std::uint64_t zigzag(std::uint64_t number) { return number << 1 ^ (0 - (number >> 63)); }

// Moves each seven of the low 56 bits to a byte of their own.
constexpr std::uint64_t spread(std::uint64_t bits) {
    bits += (bits & 0x00ff'ffff'f000'0000) * 15;
    bits += (bits & 0x0fff'c000'0fff'c000) * 3;
    return bits + (bits & 0x3f80'3f80'3f80'3f80);
}

constexpr std::uint64_t gather(std::uint64_t bytes) {
    bytes = (bytes & 0x007f'007f'007f'007f) | (bytes & 0x7f00'7f00'7f00'7f00) >> 1;
    bytes = (bytes & 0x0000'3fff'0000'3fff) | (bytes & 0x3fff'0000'3fff'0000) >> 2;
    return (bytes & 0x0000'0000'0fff'ffff) | (bytes & 0x0fff'ffff'0000'0000) >> 4;
}
static_assert(gather(spread(0x00fe'dcba'9876'5432)) == 0x00fe'dcba'9876'5432);

// By a number's highest bit: how many bytes it takes, and the marks on all of them but the last.
struct Lengths {
    std::array<std::uint64_t, 9> marks{};
    std::array<std::uint8_t, 56> bytes{};
};
constexpr Lengths lengths = [] {
    Lengths all;
    for (std::size_t bit = 0; bit < all.bytes.size(); ++bit) all.bytes[bit] = bit / 7 + 1;
    for (std::size_t bytes = 2; bytes <= 8; ++bytes)
        all.marks[bytes] = all.marks[bytes - 1] << 8 | 128;
    return all;
}();

// Lengths can't be predicted, so a loop over the bytes would spend its time on wrong branches.
// This may overwrite seven bytes beyond the end that it returns.
[[gnu::always_inline]] inline std::uint8_t* put_number(std::uint8_t* out, std::uint64_t number) {
    for (; number >> 56 != 0; number >>= 7) *out++ = static_cast<std::uint8_t>(number | 128);
    const std::size_t length = lengths.bytes[std::countl_zero(number | 1) ^ 63];
    const std::uint64_t bytes = spread(number) | lengths.marks[length];
    std::memcpy(out, &bytes, sizeof bytes);
    return out + length;
}

// The writer and the reader walk a record with the same function, transcribe(), so that they
// can't disagree. Each field goes as its zigzag difference from `base`, seven bits to a byte.
struct Put {
    std::uint8_t* out;

    template <class Field>
    [[gnu::always_inline]] void operator()(const Field& field) {
        out = put_number(out, zigzag(static_cast<std::uint64_t>(field)));
    }
    // A field that has a base is nearly always close to it.
    template <class Field>
    [[gnu::always_inline]] void operator()(const Field& field, std::uint64_t base) {
        const std::uint64_t number = zigzag(static_cast<std::uint64_t>(field) - base);
        if (number < 128) {
            *out++ = static_cast<std::uint8_t>(number);
        } else {
            out = put_number(out, number);
        }
    }
};

struct Take {
    Bytes in;
    bool whole = true;

    template <class Field>
    [[gnu::always_inline]] void operator()(Field& field, std::uint64_t base = 0) {
        const std::uint64_t value = number();
        field = static_cast<Field>(base + (value >> 1 ^ (0 - (value & 1))));
    }

    // The archiver reads every record, so this too avoids a branch for each byte.
    [[gnu::always_inline]] std::uint64_t number() {
        std::uint64_t bytes = 0;
        if (in.size() < sizeof bytes) return number_bytewise();
        std::memcpy(&bytes, in.data(), sizeof bytes);
        const std::uint64_t ends = ~bytes & 0x8080'8080'8080'8080;
        if (ends == 0) return number_bytewise();
        in = in.subspan(std::countr_zero(ends) / 8 + 1);
        return gather(bytes & (ends ^ (ends - 1)));
    }

    std::uint64_t number_bytewise() {
        std::uint64_t value = 0;
        std::uint8_t byte = 128;
        for (int shift = 0; whole && byte >= 128; shift += 7) {
            whole = shift < 64 && wire::take(in, byte);
            if (whole) value |= std::uint64_t{byte & 127U} << shift;
        }
        return value;
    }
};

std::int64_t plain_charge(const Record& record) {
    return times(record.token.unit_charge, record.quantity).value_or(money_max).micros;
}

template <class Code, class RecordType>
[[gnu::always_inline]] inline void transcribe_denial(Code& code, RecordType& record) {
    std::uint32_t both = raw(record.blocker.control) << 8 | raw(record.reason);
    code(both);
    if constexpr (!std::is_const_v<RecordType>) {
        record.reason = static_cast<Reason>(both & 255);
        record.blocker.control = static_cast<Control>(both >> 8);
    }
    if (record.blocker.control == Control::none) return;
    code(record.blocker.scope);
    code(record.blocker.owner);
    code(record.blocker.bound);
}

template <class Code, class RecordType>
[[gnu::always_inline]] inline void transcribe(Code& code, std::uint8_t tag, RecordType& record,
                                              Record& previous) {
    if (tag & new_incarnation) {
        code(record.token.incarnation);
        previous.token.incarnation = record.token.incarnation;
    }
    code(record.token.serial, previous.token.serial);
    if (!record.is_answer()) {
        if (record.kind == Kind::cancel_request) {
            code(record.account);
            code(record.instrument);
        } else if (record.is_trade()) {
            code(record.quantity);
            code(record.price.micros);
        } else if (tag & caused) {
            code(record.cause);
            code(record.asker);
        }
        return;
    }
    if (tag & new_connection) code(record.connection);
    code(record.sequence, previous.sequence);
    code(record.wall_us, previous.wall_us);
    code(record.account);
    code(record.instrument);
    code(record.quantity);
    code(record.price.micros);
    code(record.token.unit_charge.micros);
    if (record.kind == Kind::denial) transcribe_denial(code, record);
    if (tag & amends) code(record.replaces, record.token.serial);
    if (tag & own_charge) code(record.charge.micros);
    if (record.market) code(record.market->micros, record.price.micros);
    previous.token.serial = record.token.serial;
    previous.connection = record.connection;
    previous.sequence = record.sequence;
    previous.wall_us = record.wall_us;
}

template <class Code, class HandlingType>
void transcribe_handling(Code& code, HandlingType& handling) {
    bool is_stop = handling.is_stop();
    code(is_stop);
    if (is_stop) code(handling.stop_price.micros);
    code(handling.display_quantity);
    code(handling.time_in_force);
    std::uint32_t marks = handling.legs_after << 4 | handling.legs_before << 1 | handling.post_only;
    code(marks);
    std::uint32_t rest = handling.last_day << 1 | handling.cancel_on_disconnect;
    code(rest);
    if constexpr (!std::is_const_v<HandlingType>) {
        handling.post_only = marks & 1;
        handling.legs_before = marks >> 1 & 7;
        handling.legs_after = marks >> 4 & 7;
        handling.cancel_on_disconnect = rest & 1;
        handling.last_day = rest >> 1;
    }
}

std::uint8_t front_of(const Record& record) {
    std::uint8_t front = record.handling.is_plain() ? 0 : handled;
    if (record.short_sale <= ShortSale::exempt) front |= raw(record.short_sale) << report_shift;
    if (!record.labels.empty()) front |= labelled;
    if (record.venue != 0) front |= labelled | routed;
    if (record.is_answer() ? !record.market : record.kind == Kind::cancel_request) front |= unusual;
    return front;
}

void take_labels(Take& take, std::string& labels) {
    std::size_t size = 0;
    take(size);
    take.whole = take.whole && size <= take.in.size();
    if (!take.whole) return;
    labels.resize(size);
    take.whole = wire::take_bytes(take.in, labels.data(), size);
}

std::uint8_t tag_of(const Record& record, const Record& previous) {
    std::uint8_t tag = raw(std::min(record.kind, Kind::report));
    if (record.token.incarnation != previous.token.incarnation) tag |= new_incarnation;
    if (!record.is_answer()) {
        return tag | raw(record.report) << report_shift |
               (record.cause != CancelCause::exchange) * caused;
    }
    tag |= (record.side == Side::sell) * sells | record.is_market * at_market;
    if (record.replaces != 0) tag |= amends;
    if (record.connection != previous.connection) tag |= new_connection;
    if (record.charge.micros != plain_charge(record)) tag |= own_charge;
    return tag;
}

Record read_record(Take& take, Record& previous, bool has_trail) {
    std::uint8_t tag = 0;
    take.whole = wire::take(take.in, tag);
    std::uint8_t front = 0;
    if ((tag & kind_mask) == raw(Kind::voided) && (tag & front_mask) != 0) {
        front = tag;
        take.whole = wire::take(take.in, tag);
    }
    const auto mark = static_cast<ShortSale>((front & mark_mask) >> report_shift);
    Record record{.kind = static_cast<Kind>(tag & kind_mask), .short_sale = mark};
    record.token.incarnation = previous.token.incarnation;
    if (record.is_answer()) {
        if (has_trail && !(front & unusual)) record.market.emplace();
        record.side = tag & sells ? Side::sell : Side::buy;
        record.is_market = tag & at_market;
        record.connection = previous.connection;
    } else if (front & unusual) {
        record.kind = Kind::cancel_request;
    } else {
        record.report = static_cast<ReportKind>(tag >> report_shift & 15);
        if (!has_trail && record.report == ReportKind::cancelled)
            record.cause = CancelCause::unrecorded;
    }
    transcribe(take, tag, record, previous);
    if (front & handled) transcribe_handling(take, record.handling);
    if (front & labelled) take_labels(take, record.labels);
    if (front & routed) take(record.venue);
    if (record.is_answer() && !(tag & own_charge)) record.charge.micros = plain_charge(record);
    return record;
}

}  // namespace

void EntryWriter::begin(Incarnation incarnation) {
    incarnation_ = incarnation;
    previous_ = Record{.token = {.incarnation = incarnation}};
    size_ = sizeof(EntryHeader);
    bytes_.resize(std::max(bytes_.size(), size_));
}

void EntryWriter::add(const Record& record) {
    const std::size_t room = record_bytes_max + record.labels.size();
    if (bytes_.size() < size_ + room) bytes_.resize(2 * size_ + room);
    const std::uint8_t front = front_of(record);
    if (front != 0) bytes_[size_++] = raw(Kind::voided) | front;
    const std::uint8_t tag = tag_of(record, previous_);
    bytes_[size_] = tag;
    prefetch_to_write(&bytes_[size_ + record_bytes_max - 2]);
    Put put{&bytes_[size_ + 1]};
    transcribe(put, tag, record, previous_);
    if (front & handled) transcribe_handling(put, record.handling);
    if (front & labelled) {
        put(record.labels.size());
        put.out = std::ranges::copy(record.labels, put.out).out;
    }
    if (front & routed) put(record.venue);
    size_ = static_cast<std::size_t>(put.out - bytes_.data());
}

Bytes EntryWriter::finish(std::uint64_t last_serial, std::int64_t wall_us) {
    const EntryHeader header{
        .wall_us = wall_us, .incarnation = incarnation_, .last_serial = last_serial};
    std::memcpy(bytes_.data(), &header, sizeof header);
    return {bytes_.data(), size_};
}

Result<EntryHeader> read_header(Bytes entry) {
    EntryHeader header;
    if (!wire::take(entry, header)) return failure("a gateway's journal entry has no header");
    if (header.version == 0 || header.version > EntryHeader{}.version) {
        return failure("a gateway's journal entry has format {}, which this release can't read",
                       std::uint64_t{header.version});
    }
    return header;
}

Result<> visit_entry(Bytes entry, const std::function<void(const Record&)>& visit) {
    const auto header = read_header(entry);
    if (!header) return tl::unexpected(header.error());
    Take take{entry.subspan(sizeof(EntryHeader))};
    Record previous{.token = {.incarnation = header->incarnation}};
    while (!take.in.empty()) {
        const Record record = read_record(take, previous, header->version >= 3);
        if (!take.whole) return failure("a gateway's journal entry ends inside a record");
        visit(record);
    }
    return {};
}

Result<std::vector<Record>> read_entry(Bytes entry) {
    std::vector<Record> found;
    const auto keep = [&](const Record& record) { found.push_back(record); };
    return visit_entry(entry, keep).map([&] { return std::move(found); });
}

}  // namespace headroom::records
