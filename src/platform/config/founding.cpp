#include "config/founding.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/file.h>

#include <future>
#include <sstream>

#include "base/system_failure.h"
#include "config/files.h"
#include "config/free_ports.h"
#include "config/node_keys.h"
#include "config/reference_image.h"
#include "config/ring_place.h"
#include "config/secrets.h"
#include "config/sites.h"
#include "config/terms.h"
#include "config/toml_text.h"
#include "csv/reader.h"

namespace headroom::config {
namespace {

constexpr std::int64_t pins_version = 1;
constexpr std::string_view named_key = "cluster_named_from_the_start";
constexpr std::string_view dates_key = "compact_dates";
constexpr std::string_view grids_key = "ticks";

Path pins_path(const Path& data_folder) { return data_folder / "founding.toml"; }

Result<toml::table> read_pins(const Path& data_folder) {
    const Path path = pins_path(data_folder);
    if (is_present(path) == false) return toml::table{};
    return read_file(path, 1 << 20).and_then([&](const std::string& text) {
        return parse_toml(text, path.string());
    });
}

Result<> pin_reference(ClusterFile& file, toml::table& pins) {
    const auto digest = founding_digests(file);
    if (!digest) return tl::unexpected(digest.error());
    if (pins["reference"].value_or(digest->of_all) != digest->of_all) {
        return failure(
            "the reference files in {} are not those that {} was founded with; put them back and "
            "import "
            "additions into the running cluster, or name a new data_folder",
            file.reference_folder.string(), file.data_folder.string());
    }
    if (!pins.contains("reference")) {
        pins.insert("ids", "by name");
        pins.insert(dates_key, true);
        pins.insert(grids_key, true);
    }
    pins.insert("reference", digest->of_all);
    file.reference_digests = digest->of_each;
    return {};
}

// For a count that may grow, as long as the file says by how many.
Result<> pin_growing(const ClusterFile& file, toml::table& pins, const std::string& key,
                     std::uint32_t count, std::uint32_t added) {
    const std::uint32_t founding = pins[key].value_or(count - added);
    const std::uint32_t least = founding + pins["added_" + key].value_or(0U);
    if (count < least) {
        return failure(
            "{}: topology.{} is {}, but {} was founded with {} and has {}; it can only grow",
            file.path.string(), key, count, file.data_folder.string(), founding, least);
    }
    if (founding != count - added) {
        return failure(
            "{}: topology.{} is {}, but {} was founded with {}; set topology.added_{} = {}",
            file.path.string(), key, count, file.data_folder.string(), founding, key,
            count - founding);
    }
    pins.insert(key, founding);
    if (added != 0) pins.insert_or_assign("added_" + key, added);
    return {};
}

// Checks the pins that `pins` has, and adds those that it lacks.
Result<> pin(ClusterFile& file, toml::table& pins) {
    const Topology& topology = file.settings.topology;
    const std::string data = file.data_folder.string();
    if (pins["version"].value_or(pins_version) != pins_version) {
        return failure("{} is from another version of this program", data);
    }
    if (pins.empty()) {
        // An empty folder may also be that of a machine which joins an old cluster.
        if (auto spread = check_spread(file); !spread && !is_running(file)) return spread;
    } else {
        pins.insert("copies", Topology{}.copies);  // Earlier releases had no choice.
    }
    pins.insert("version", pins_version);
    for (const auto& [key, value] :
         {std::pair{"ledger_keepers", topology.ledger_keepers}, {"copies", topology.copies}}) {
        if (const std::uint32_t pinned = pins[key].value_or(value); pinned != value) {
            return failure("{}: topology.{} is {}, but {} was founded with {} and can't change",
                           file.path.string(), key, value, data, pinned);
        }
        pins.insert(key, value);
    }
    auto counted =
        pin_growing(file, pins, "shards", topology.shards, topology.added_shards).and_then([&] {
            return pin_growing(file, pins, "exchanges", topology.exchanges,
                               topology.added_exchanges);
        });
    if (!counted) return counted;
    if (const std::uint32_t most = pins["keepers"].value_or(0U); topology.keepers < most) {
        return failure("{}: topology.keepers is {}, but journals are kept on {}; it can only grow",
                       file.path.string(), topology.keepers, most);
    }
    pins.insert_or_assign("keepers", topology.keepers);
    return pin_reference(file, pins);
}

csv::Numbering numbering_in(const ClusterFile& file, const toml::table& pins) {
    if (!pins.contains("reference")) return csv::Numbering::by_name;
    if (!pins.contains("ids")) return csv::Numbering::by_row;
    const bool is_undated =
        !pins.contains(dates_key) && csv::has_compact_date(file.reference_folder);
    if (is_undated) return csv::Numbering::by_name_undated;
    return !pins.contains(grids_key) && csv::has_grid_columns(file.reference_folder)
               ? csv::Numbering::by_name_without_grids
               : csv::Numbering::by_name;
}

// Zero if there is none.
ClusterId pinned_cluster(const toml::table& pins) {
    return parse_cluster(pins["cluster"].value_or(std::string_view()));
}

// A live cluster's id is odd, and a shadow's even. Every node's folder, pack and checkpoint has the
// id, so no edit of a setting or a pin gives one kind the books of the other.
ClusterId of_kind(ClusterId id, bool is_shadow) { return is_shadow ? id & ~ClusterId{1} : id | 1; }

Result<ClusterId> cluster_of_key(const ClusterFile& file) {
    return own_key_file(file).and_then([&](const auto& kept) -> Result<ClusterId> {
        if (kept) return kept->cluster;
        return read_cluster_of_secret(file.secret_path());
    });
}

// The rings lie outside the data folder, so they outlive a cluster that was deleted.
Result<> take_old_rings_away(const ClusterFile& file) {
    if (!file.ring_folder.empty()) return set_rings_aside(file);
    std::error_code error;
    remove_all(file.rings_root(), error);
    if (error) return failure("{}: {}", file.rings_root().string(), error.message());
    return create_private_folder(file.rings_root());
}

Result<> pin_cluster(const ClusterFile& file, toml::table& pins) {
    return cluster_id(file).and_then([&](ClusterId cluster) {
        pins.insert_or_assign("cluster", cluster_text(cluster));
        return claim_rings(file, cluster);
    });
}

Result<> prepare_folders(const ClusterFile& file) {
    remove_rings_of_other_boots(file.data_folder, {});
    for (const Path& folder : {file.data_folder, file.secrets_folder(), file.run_folder(),
                               file.data_folder / "logs", file.rings_root()}) {
        if (auto created = create_private_folder(folder); !created) return created;
    }
    return {};
}

// Several machines must share one secret, so none of them may make its own unasked.
Result<> prepare_secret(const ClusterFile& file) {
    const auto holders = holders_here(file);
    if (!holders) return tl::unexpected(holders.error());
    if (!holders->empty()) return key_for(file, {}).map([](const runtime::NodeKey&) {});
    if (!file.is_on_one_machine() && is_present(file.secret_path()) == false) {
        return failure(
            "{} has no keys: run `headroom init {}` on one host, and `headroom key issue "
            "--host NAME --to FOLDER` there for each of the others",
            keys_folder(file).string(), file.path.string());
    }
    return create_cluster_secret(file).and_then(
        [&] { return read_secret(file.secret_path()).map([](const runtime::Secret&) {}); });
}

// An image that can't be saved only costs time.
Result<Reference> read_and_keep(const ClusterFile& file, const ReferenceImage& image,
                                csv::Numbering numbering,
                                const std::function<Result<Reference>()>& read) {
    if (!image.is_worthwhile() || is_present(file.data_folder) != true) return read();
    auto digesting = std::async(std::launch::async, digest_reference, file.reference_folder);
    auto reference = read();
    if (const auto digests = digesting.get(); reference && digests)
        std::ignore = image.save(*reference, numbering, *digests);
    return reference;
}

}  // namespace

Result<Descriptor> found(ClusterFile& file) {
    if (sodium_init() < 0) return failure("libsodium failed to start");
    if (auto made = prepare_folders(file); !made) return tl::unexpected(made.error());
    const Descriptor turn(open(file.data_folder.c_str(), O_RDONLY | O_CLOEXEC));
    if (!turn || flock(turn.get(), LOCK_EX) != 0) {
        return system_failure(file.data_folder);
    }
    if (auto made = prepare_secret(file); !made) return tl::unexpected(made.error());
    const auto before = read_pins(file.data_folder);
    if (!before) return tl::unexpected(before.error());
    toml::table pins = *before;
    if (auto pinned = pin(file, pins); !pinned) return tl::unexpected(pinned.error());

    if (before->empty()) pins.insert(named_key, true);

    // A secret that is kept elsewhere outlives its cluster too, and gives the next one the same id.
    const bool may_be_heir = !file.secret_file.empty() && file.is_on_one_machine();
    if (may_be_heir && before->empty()) std::ignore = set_rings_aside(file);
    if (auto pinned = pin_cluster(file, pins); !pinned) return tl::unexpected(pinned.error());

    Result<Descriptor> claim;
    if (file.base_port == 0) file.base_port = pins["base_port"].value_or(std::uint16_t{0});
    if (file.base_port == 0) {
        claim = pick_ports(file);
        pins.insert_or_assign("base_port", file.base_port);
    }
    if (!claim) return claim;
    if (pins["base_port"] == file.base_port) reserve_ports(file);
    if (pins == *before) return claim;
    std::ostringstream text;
    text << "# Written when the cluster was founded. Do not edit.\n" << pins << "\n";
    return replace_file(pins_path(file.data_folder), text.str(), Readers::everyone).and_then([&] {
        return std::move(claim);
    });
}

Result<> check_reference(ClusterFile& file) {
    return read_pins(file.data_folder).and_then([&](toml::table pins) {
        return pin_reference(file, pins);
    });
}

bool was_founded_strictly(const ClusterFile& file) {
    return read_pins(file.data_folder).value_or(toml::table{}).contains(dates_key);
}

csv::Numbering numbering_of(const ClusterFile& file) {
    return numbering_in(file, read_pins(file.data_folder).value_or(toml::table{}));
}

Result<Reference> founding_reference(const ClusterFile& file, Positions positions) {
    const auto pins = read_pins(file.data_folder);
    if (!pins) return tl::unexpected(pins.error());
    const csv::Numbering numbering = numbering_in(file, *pins);
    const ReferenceImage image(file);
    if (auto kept = image.reference(numbering, positions)) return std::move(*kept);
    // Of many processes that start at once, one reads the files for all.
    const Descriptor turn(open(file.reference_folder.c_str(), O_RDONLY | O_CLOEXEC));
    if (image.is_worthwhile() && turn && flock(turn.get(), LOCK_EX) == 0) {
        if (auto kept = image.reference(numbering, positions)) return std::move(*kept);
    }
    return read_and_keep(file, image, numbering,
                         [&] { return csv::load_reference(file.reference_folder, numbering); });
}

Result<Reference> new_reference(const ClusterFile& file) {
    const ReferenceImage image(file);
    if (image.is_worthwhile()) std::ignore = create_private_folder(file.data_folder);
    return read_and_keep(file, image, csv::Numbering::by_name,
                         [&] { return csv::load_new_reference(file.reference_folder); });
}

Result<ReferenceDigests> founding_digests(const ClusterFile& file) {
    if (auto kept = ReferenceImage(file).digests()) return std::move(*kept);
    return digest_reference(file.reference_folder);
}

Result<ReferenceDigests> digest_reference(const Path& folder) {
    ReferenceDigests digests;
    crypto_generichash_state state;
    std::array<std::uint8_t, 16> digest{};
    crypto_generichash_init(&state, nullptr, 0, digest.size());
    for (const std::string stem : {"instruments", "accounts", "positions"}) {
        std::string& own =
            digests.of_each[fmt::format("the digest of reference file {}.csv", stem)];
        own = "none";
        const auto path = csv::find_table(folder, stem);
        if (!path && stem == "positions") continue;
        const auto contents = read_file(path.value_or(folder / (stem + ".csv")));
        if (!contents) return tl::unexpected(contents.error());
        const auto* bytes = reinterpret_cast<const std::uint8_t*>(contents->data());
        crypto_generichash_update(&state, bytes, contents->size() + 1);
        // The start of what b2sum prints, so that an operator can tell which copy is which.
        std::array<std::uint8_t, crypto_generichash_BYTES_MAX> whole{};
        crypto_generichash(whole.data(), whole.size(), bytes, contents->size(), nullptr, 0);
        own = hex_of(std::span(whole).first(8));
    }
    crypto_generichash_final(&state, digest.data(), digest.size());
    digests.of_all = hex_of(digest);
    return digests;
}

Result<> mark_founding(const ClusterFile& file) {
    Result<> marked = create_private_folder(file.rings_root());
    for (const NodeId gateway : file.nodes(Role::gateway)) {
        marked = marked
                     .and_then([&] {
                         return create_private_folder(file.gateway_ring_folder(gateway.index));
                     })
                     .and_then([&] {
                         return replace_file(file.founding_mark(gateway.index), "", Readers::owner);
                     });
    }
    return marked;
}

Result<> create_cluster_secret(const ClusterFile& file) {
    const auto present = is_present(file.secret_path());
    if (!present || *present) return present.map([](bool) {});
    const auto holders = holders_here(file);
    if (!holders) return tl::unexpected(holders.error());
    if (!holders->empty()) {
        return failure(
            "{} has keys from a secret that is elsewhere; to make a new secret here, "
            "delete them first",
            keys_folder(file).string());
    }
    const auto pins = read_pins(file.data_folder);
    if (!pins) return tl::unexpected(pins.error());
    return (pins->empty() ? take_old_rings_away(file) : Result<>{})
        .and_then([&] { return mark_founding(file); })
        .and_then([&] { return create_secret(file.secret_path(), pinned_cluster(*pins)); });
}

bool is_founded(const ClusterFile& file) {
    return is_present(pins_path(file.data_folder)).value_or(true);
}

Result<ClusterId> cluster_id(const ClusterFile& file) {
    return read_pins(file.data_folder).and_then([&](const toml::table& pins) -> Result<ClusterId> {
        const ClusterId pinned = pinned_cluster(pins);
        const auto of_this_kind = [&](ClusterId id) { return of_kind(id, file.settings.shadow); };
        if (pinned == 0) return cluster_of_key(file).map(of_this_kind);
        if (pinned == of_this_kind(pinned)) return pinned;
        return failure(
            "{}: cluster.shadow is {}, but {} was founded as a {} cluster and can't change; found "
            "a new one in another data_folder",
            file.path.string(), file.settings.shadow, file.data_folder.string(),
            file.settings.shadow ? "live" : "shadow");
    });
}

Result<bool> predates_ids(const ClusterFile& file) {
    return read_pins(file.data_folder).map([](const toml::table& pins) {
        return !pins.contains(named_key);
    });
}

std::uint16_t remembered_base_port(const Path& data_folder) {
    const auto pins = read_pins(data_folder);
    return pins ? (*pins)["base_port"].value_or(std::uint16_t{0}) : 0;
}

}  // namespace headroom::config
