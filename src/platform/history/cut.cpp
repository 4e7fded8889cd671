#include "history/cut.h"

#include <zstd.h>

#include <fstream>
#include <map>
#include <unordered_map>
#include <utility>

#include "base/parallel.h"
#include "history/documents.h"

namespace headroom::history {
namespace {

constexpr int compression_level = 7;
// Aligning clocks needs only some of the pairs of a journal entry and a gateway's update.
constexpr std::int64_t entry_sample = 64;

class Cutter {
public:
    Cutter(const Segments& all, const Cut& what) : all_(all), what_(what) {}

    Result<> cut(const Segment& from, Segment& to) const {
        switch (from.header().type) {
            case RecordType::order:
                keep_share<OrderRecord>(from, to);
                break;
            case RecordType::order_event:
                keep_share<OrderEvent>(from, to);
                break;
            case RecordType::fill:
                keep_share<FillRecord>(from, to);
                break;
            case RecordType::approval:
                keep_share<ApprovalRecord>(from, to);
                break;
            case RecordType::mark:
                cut_marks(from, to);
                break;
            case RecordType::tick:
                cut_ticks(from, to);
                break;
            case RecordType::trace:
                cut_traces(from, to);
                break;
            case RecordType::fault:
                to.append_bytes(from.bytes().subspan(sizeof(Header)));
                break;
            case RecordType::document:
                return cut_document(from, to);
        }
        return {};
    }

private:
    [[nodiscard]] bool keeps(AccountId account) const {
        return raw(account) % what_.share_count == what_.share_index;
    }

    template <class Record>
    void keep_share(const Segment& from, Segment& to) const {
        for (const Record& record : from.records<Record>()) {
            if (keeps(record.account)) to.append(record);
        }
    }

    [[nodiscard]] std::span<const OrderRecord> orders_of(const Segment& marks) const {
        for (const auto& segment : all_) {
            const Header& header = segment->header();
            if (header.type == RecordType::order && header.writer == marks.header().writer) {
                return segment->records<OrderRecord>();
            }
        }
        return {};
    }

    // Renumbers the marks, and keeps only acknowledgements that cover a new approval of the share.
    void cut_marks(const Segment& from, Segment& to) const {
        const auto orders = orders_of(from);
        std::uint64_t seen = 0;
        std::uint64_t kept = 0;
        std::uint64_t serial_max = 0;
        std::optional<std::uint64_t> acknowledged;
        // Under the stricter answer settings an acknowledgement can precede its answer.
        std::optional<Mark> spare;
        const auto pass_orders = [&](std::uint64_t end) {
            for (; seen < std::min<std::uint64_t>(end, orders.size()); ++seen) {
                if (!keeps(orders[seen].account)) continue;
                ++kept;
                if (orders[seen].reason != Reason::none) continue;
                serial_max = std::max(serial_max, orders[seen].serial);
                if (!spare || spare->first < serial_max) continue;
                acknowledged = spare->first;
                to.append(*std::exchange(spare, std::nullopt));
            }
        };
        for (Mark mark : from.records<Mark>()) {
            pass_orders(mark.order);
            mark.order = kept;
            if (mark.kind == MarkKind::amend) {
                if (seen == orders.size() || !keeps(orders[seen].account)) continue;
            } else if (mark.kind == MarkKind::acknowledged) {
                spare = mark;
                if (acknowledged >= serial_max) continue;
                acknowledged = mark.first;
                spare.reset();
            }
            to.append(mark);
        }
        pass_orders(orders.size());
    }

    void cut_ticks(const Segment& from, Segment& to) const {
        std::unordered_map<InstrumentId, double> last_kept;
        for (const TickRecord& tick : from.records<TickRecord>()) {
            const double price = to_double(tick.price);
            const auto [last, is_first] = last_kept.try_emplace(tick.underlying, price);
            if (!is_first && std::abs(price - last->second) < what_.tick_step * std::abs(price)) {
                continue;
            }
            last->second = price;
            to.append(tick);
        }
    }

    void cut_traces(const Segment& from, Segment& to) const {
        // The shard of an account is in the setup, which another machine may hold. So before an
        // account's event, the last entry of every shard is written.
        std::vector<TraceRecord> unwritten;
        for (const TraceRecord& record : from.records<TraceRecord>()) {
            const Trace& trace = record.trace;
            if (trace.kind == TraceKind::entry_applied) {
                std::erase_if(unwritten, [&](const TraceRecord& each) {
                    return each.trace.subject == trace.subject;
                });
                unwritten.push_back(record);
                if (trace.values[0] % entry_sample != 0) continue;
                unwritten.pop_back();
            } else if (trace.kind == TraceKind::update_applied) {
                if (trace.values[1] % entry_sample != 0) continue;
            } else if (is_about_account(trace) && !keeps(AccountId{trace.subject})) {
                continue;
            } else if (is_about_account(trace) || trace.kind == TraceKind::leading) {
                for (const TraceRecord& entry : unwritten) to.append(entry);
                unwritten.clear();
            }
            to.append(record);
        }
    }

    Result<> cut_document(const Segment& from, Segment& to) const {
        const Bytes bytes = from.records<std::uint8_t>();
        const Document document{from.header().node.index};
        if (is_setup(document)) {
            auto setup = decode_setup(document, bytes);
            if (!setup) return tl::unexpected(setup.error());
            if (setup->share_count != 1) return failure("this history has already been cut down");
            setup->share_index = what_.share_index;
            setup->share_count = what_.share_count;
            setup->tick_step += what_.tick_step;
            for (std::uint32_t id = 0; id < setup->accounts.size(); ++id) {
                if (!keeps(AccountId{id})) setup->accounts[id].positions.clear();
            }
            to.append_bytes(encode(*setup));
        } else if (document == Document::books) {
            auto books = decode_books(bytes);
            if (!books) return tl::unexpected(books.error());
            std::erase_if(books->accounts,
                          [&](const auto& one) { return !keeps(one.row.account); });
            for (GatewayView& view : books->gateways) {
                std::erase_if(view.accounts, [&](const auto& row) { return !keeps(row.account); });
            }
            to.append_bytes(encode(*books));
        } else {
            to.append_bytes(bytes);
        }
        return {};
    }

    const Segments& all_;
    Cut what_;
};

Result<std::uint64_t> write_compressed(Bytes bytes, const std::filesystem::path& file) {
    std::vector<char> packed(ZSTD_compressBound(bytes.size()));
    const std::size_t size =
        ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), compression_level);
    if (ZSTD_isError(size) != 0) return failure("{}: {}", file.string(), ZSTD_getErrorName(size));
    std::ofstream out(file, std::ios::binary);
    out.write(packed.data(), static_cast<std::streamsize>(size));
    out.close();
    if (!out) return failure("can't write {}", file.string());
    return size;
}

Result<std::uint64_t> write_cut(const Cutter& cutter, const Segment& segment,
                                const std::filesystem::path& to) {
    Header header = segment.header();
    const std::uint64_t count = std::exchange(header.count, 0);
    if (header.type == RecordType::document && is_setup(Document{header.node.index})) {
        header.node.index = raw(Document::setup);
    }
    Segment smaller(header, 0);
    if (auto done = cutter.cut(segment, smaller); !done) return tl::unexpected(done.error());
    if (header.type != RecordType::document) smaller.note_omitted(count - smaller.header().count);
    return write_compressed(smaller.bytes(), to / (file_name(header) + ".zst"));
}

}  // namespace

Result<std::uint64_t> cut(const std::filesystem::path& from, const std::filesystem::path& to,
                          const Cut& what) {
    if (what.share_index >= what.share_count) {
        return failure("{}/{} is not a share", what.share_index, what.share_count);
    }
    const auto segments = read_segments(from);
    if (!segments) return tl::unexpected(segments.error());
    if (segments->empty()) return failure("{} holds no history files", from.string());
    std::error_code error;
    std::filesystem::create_directories(to, error);
    if (error) return failure("{}: {}", to.string(), error.message());
    if (!std::filesystem::is_empty(to, error)) return failure("{} is not empty", to.string());

    const Cutter cutter(*segments, what);
    std::uint64_t total = 0;
    std::vector<Result<std::uint64_t>> sizes(segments->size());
    on_all_cores(sizes.size(), [&](std::size_t index) {
        sizes[index] = write_cut(cutter, *(*segments)[index], to);
    });
    for (const auto& size : sizes) {
        if (!size) return failure("{}: {}", from.string(), size.error());
        total += *size;
    }
    return total;
}

}  // namespace headroom::history
