#include "operate/stream.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/parse.h"
#include "base/system_failure.h"
#include "config/founding.h"
#include "config/node_keys.h"
#include "operate/stream_text.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr Duration turn_wait = 5ms;
constexpr Duration gather_for = 20ms;  // Each page costs its reader a cursor to save.
constexpr Duration stuck_max = 15s;
constexpr Duration refused_max = 1s;
constexpr Duration quiet_page_every = 5s;
constexpr std::size_t entry_bytes_per_turn = 64 << 10;
constexpr std::size_t page_bytes_enough = 4 << 20;

Result<stream::Selection> selection_in(const Stream::Options& options,
                                       stream::Selection selection) {
    for (const auto& [name, value] : options) {
        if (name == "only") {
            selection.decisions = value == "decisions";
            selection.fills = value == "fills";
            if (!selection.decisions && !selection.fills)
                return failure("'only' is decisions or fills, not {:?}", value);
        } else if (name == "part") {
            const std::size_t slash = value.find('/');
            const auto part = parse_number<std::uint32_t>(value.substr(0, slash)).value_or(0);
            selection.part = part - 1;
            selection.parts = parse_number<std::uint32_t>(value.substr(slash + 1)).value_or(0);
            if (slash == std::string::npos || part == 0 || part > selection.parts)
                return failure("'part' is like 1/4, and up to 4/4, not {:?}", value);
        } else if (name != "from") {
            return failure("the stream takes no {:?}", name);
        }
    }
    return selection;
}

// Cuts off what follows the file's last cursor, and gives that. Empty for an empty file.
Result<std::string> rewind_to_cursor(const Descriptor& out, const config::Path& file) {
    const off_t size = lseek(out.get(), 0, SEEK_END);
    if (size == 0) return {};
    void* memory = mmap(nullptr, size, PROT_READ, MAP_SHARED, out.get(), 0);
    if (memory == MAP_FAILED) return system_failure(file);
    const auto last = last_cursor_in({static_cast<char*>(memory), static_cast<std::size_t>(size)});
    munmap(memory, size);
    if (!last) return failure("{} has no cursor of a stream; name a new file", file.string());
    if (ftruncate(out.get(), static_cast<off_t>(last->end)) != 0) return system_failure(file);
    return last->cursor;
}

Result<> write_all(int out, std::string_view text) {
    while (!text.empty()) {
        const ssize_t count = write(out, text.data(), text.size());
        if (count < 0 && errno != EINTR) return failure("can't write the stream: {}", last_error());
        text.remove_prefix(std::max<ssize_t>(count, 0));
    }
    return {};
}

}  // namespace

Result<std::unique_ptr<Stream>> Stream::open(Session session, const Options& options) {
    const std::string from = options.contains("from") ? options.at("from") : "start";
    const bool is_new = from == "start" || from == "now";
    const auto cluster = config::cluster_id(session.file());
    if (!cluster) return tl::unexpected(cluster.error());
    auto cursor = is_new ? stream::Cursor{*cluster} : stream::parse_cursor(from);
    if (!cursor) return failure("'from' is start, now or a cursor, and {}", cursor.error());
    if (cursor->cluster != *cluster) return failure("the cursor is of another cluster");
    const auto selection = selection_in(options, cursor->selection);
    if (!selection) return tl::unexpected(selection.error());
    if (std::exchange(cursor->selection, *selection) != *selection && !is_new)
        return failure("the cursor began with another 'only' or 'part', and keeps those");
    return cluster::connect(session.file()).map([&](runtime::Client client) {
        return std::unique_ptr<Stream>(
            new Stream(std::move(session), std::move(client), std::move(*cursor),
                       from == "now" ? stream::Start::now : stream::Start::at_the_cursor));
    });
}

Stream::Stream(Session session, runtime::Client client, stream::Cursor cursor, stream::Start start)
    : session_(std::move(session)),
      client_(std::move(client)),
      merger_(client_.loop(), session_.file().settings, std::move(cursor), start),
      text_(std::make_unique<StreamText>(session_)) {}

Stream::~Stream() = default;

// One that has been idle for longer would say that it has caught up before it had asked.
bool Stream::is_at(const Options& options) const {
    const stream::Selection& own = merger_.cursor().selection;
    return options.contains("from") && options.at("from") == cursor_ &&
           selection_in(options, own) == own && runtime::now() - paged_at_ < 1s;
}

std::string Stream::refusal() {
    for (const NodeId keeper : session_.file().nodes(Role::keeper)) {
        std::string cause = client_.loop().refusal(keeper);
        if (cause.ends_with("our key is revoked")) return cause;
    }
    return {};
}

// Silence must not pass for a quiet market.
Result<> Stream::turn(stream::Sink& sink) {
    const auto taken = merger_.take(sink, entry_bytes_per_turn);
    if (!taken) return tl::unexpected(taken.error());
    const Instant began = runtime::now();
    client_.loop().turn(merger_, *taken != 0 ? Instant{} : began + turn_wait);
    const bool is_well = *taken != 0 || (merger_.has_caught_up() && !merger_.awaits_listing());
    stuck_for_ = is_well ? Duration{} : stuck_for_ + std::min(runtime::now() - began, turn_wait);
    const Duration stuck = std::max(stuck_for_, merger_.stalled_for());
    if (const std::string cause = stuck < refused_max ? "" : refusal(); !cause.empty())
        return failure("{}; go on from the last cursor with a new key", cause);
    if (stuck < stuck_max) return {};
    return failure("too few keepers or archivers answer; go on from the last cursor");
}

Result<std::string> Stream::first_page() {
    while (!merger_.has_place()) {
        if (auto turned = turn(*text_); !turned) return tl::unexpected(turned.error());
    }
    return end_page();
}

Result<std::string> Stream::next_page(Duration patience) {
    const Instant began = runtime::now();
    while (text_->size() < page_bytes_enough) {
        if (auto turned = turn(*text_); !turned) return tl::unexpected(turned.error());
        const Duration waited = runtime::now() - began;
        const bool is_due = text_->size() != 0 || (waited >= patience && has_caught_up());
        if (is_due && waited >= gather_for) break;
    }
    return end_page();
}

Result<std::string> Stream::end_page() {
    cursor_ = text_of(merger_.cursor());
    paged_at_ = runtime::now();
    return text_->take_page(cursor_);
}

Result<> copy_stream(Session session, Stream::Options options, const config::Path& file,
                     Following following) {
    Descriptor own;
    if (!file.empty()) {
        own = Descriptor(open(file.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
        if (!own) return system_failure(file);
        if (flock(own.get(), LOCK_EX | LOCK_NB) != 0)
            return failure("{}: another command is writing it", file.string());
        const auto cursor = rewind_to_cursor(own, file);
        if (!cursor) return tl::unexpected(cursor.error());
        if (!cursor->empty()) options["from"] = *cursor;
    }
    // After a power cut, a cursor on the disk must have all of its page ahead of it.
    const auto put = [&](std::string_view page) -> Result<> {
        if (!own) return write_all(STDOUT_FILENO, page);
        const std::size_t cursor_at = page.rfind('\n', page.size() - 2) + 1;
        if (auto done = write_all(own.get(), page.substr(0, cursor_at)); !done) return done;
        if (cursor_at != 0 && fdatasync(own.get()) != 0) return system_failure(file);
        return write_all(own.get(), page.substr(cursor_at));
    };
    const bool ends = following == Following::to_the_present;
    const config::ClusterFile cluster = session.file();
    const auto authority = [&] {
        return config::key_for(cluster, {Role::tool}).map([](const runtime::NodeKey& key) {
            return key.certificate.authority;
        });
    };
    for (Result<Session> next = std::move(session); next; next = Session::open(cluster)) {
        const auto began_with = authority();
        const auto opened = Stream::open(std::move(*next), options);
        if (!opened) return tl::unexpected(opened.error());
        Stream& stream = **opened;
        Result<std::string> page = stream.first_page();
        for (bool is_first = true; page; is_first = false) {
            if (auto written = put(*page); !written) return written;
            if (ends && !is_first && stream.has_caught_up()) return {};
            options["from"] = stream.cursor();
            page = stream.next_page(ends ? Duration{} : quiet_page_every);
        }
        // After a change of secret, this machine has another key than the one that it began with.
        if (authority() == began_with) return tl::unexpected(page.error());
    }
    return failure("the secret has changed; go on from the last cursor");
}

}  // namespace headroom::operate
