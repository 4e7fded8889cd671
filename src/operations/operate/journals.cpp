#include "operate/journals.h"

#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr Duration silence_max = 15s;
constexpr Duration tick_every = 5ms;

// Runs a Lister, a Reader or a Dropper as a node of its own.
template <class Part>
struct Alone final : Node {
    explicit Alone(std::unique_ptr<Part> part) : part(std::move(part)) {}
    void on_message(Instant now, NodeId from, Frame frame) override {
        part->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        part->on_tick(now);
        return now + tick_every;
    }
    bool finish(runtime::Loop& loop) {
        const Instant deadline = runtime::now() + silence_max;
        while (!part->done() && runtime::now() < deadline)
            loop.turn(*this, runtime::now() + tick_every);
        return part->done();
    }

    std::unique_ptr<Part> part;
};

}  // namespace

Result<std::vector<journal::JournalInfo>> list_gateway_journals(Session& session) {
    runtime::Loop& loop = session.client().loop();
    Alone lister(journal::make_lister(loop, session.file().settings));
    if (!lister.finish(loop)) return failure("too few keepers answer to list the journals");
    auto journals = lister.part->journals();
    std::erase_if(journals, [](const auto& each) { return journal::is_shard(each.journal); });
    return journals;
}

Result<> read_from(Session& session, journal::JournalId journal, journal::Index first,
                   const std::function<Result<>(const journal::Entry&)>& visit,
                   const std::function<bool()>& has_enough) {
    runtime::Loop& loop = session.client().loop();
    Alone reader(journal::make_reader(loop, session.file().settings, journal, first));
    Instant deadline = runtime::now() + silence_max;
    for (bool busy = true; !reader.part->at_end();) {
        if (runtime::now() > deadline)
            return failure("too few keepers answer to read journal {:016x}", raw(journal));
        loop.turn(reader, busy ? Instant{} : runtime::now() + tick_every);
        busy = false;
        while (const auto entry = reader.part->next()) {
            if (auto visited = visit(*entry); !visited) return visited;
            if (has_enough && has_enough()) return {};
            busy = true;
        }
        if (busy) deadline = runtime::now() + silence_max;
    }
    return {};
}

Result<> read_entries(Session& session, journal::JournalId journal,
                      const std::function<Result<>(Bytes)>& visit) {
    return read_from(session, journal, 1, [&](const auto& entry) { return visit(entry.bytes); });
}

Result<> drop_entries(Session& session, Incarnation incarnation, journal::Index last) {
    runtime::Loop& loop = session.client().loop();
    Alone dropper(journal::make_dropper(loop, session.file().settings, incarnation, last));
    if (dropper.finish(loop)) return {};
    return failure("too few keepers answer to delete from journal {:016x}", raw(incarnation));
}

Result<records::EntryHeader> read_gateway_records(Session& session, Incarnation incarnation,
                                                  const RecordVisitor& visit) {
    records::EntryHeader header;
    const auto read = read_entries(session, journal::journal_of(incarnation), [&](Bytes entry) {
        return records::read_entry(entry).map([&](const std::vector<records::Record>& all) {
            header = records::read_header(entry).value();
            for (const records::Record& record : all) visit(record, header);
        });
    });
    return read.map([&] { return header; });
}

}  // namespace headroom::operate
