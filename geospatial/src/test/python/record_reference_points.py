"""Prints reference-points.txt, the coordinates that PROJ computes for each EPSG code of Proj4J. It needs pyproj.

Usage: record_reference_points.py PROJ4J_EPSG_JAR
"""

import functools
import math
import re
import sys
import zipfile

import pyproj
from pyproj import CRS, Transformer
from pyproj.exceptions import ProjError

# Fractions of the width and the height of a system's area of use.
POSITIONS = [(0.5, 0.5), (0.15, 0.85), (0.9, 0.1)]
DATUM_INDEXES: dict[str, int] = {}


@functools.cache
def create_shift(geographic_wkt: str) -> Transformer | None:
    try:
        return Transformer.from_crs(CRS(geographic_wkt), 4326, always_xy=True, allow_ballpark=False)
    except ProjError:
        return None


def format_line(code: int) -> str | None:
    system = CRS.from_epsg(code)
    area = system.area_of_use
    system = system.sub_crs_list[0] if system.is_compound else system
    if area is None or not (system.is_projected or system.is_geographic):
        return None
    geographic = system.geodetic_crs
    meridian = geographic.prime_meridian
    meridian_degrees = math.degrees(meridian.longitude * meridian.unit_conversion_factor)
    unit_degrees = math.degrees(geographic.axis_info[0].unit_conversion_factor)
    projection = Transformer.from_crs(geographic, system, always_xy=True)
    shift = create_shift(geographic.to_wkt())
    is_geocentric = geographic.ellipsoid.semi_major_metre == 6378137 and round(geographic.ellipsoid.inverse_flattening, 3) == 298.257
    is_sphere = geographic.ellipsoid.semi_major_metre == geographic.ellipsoid.semi_minor_metre
    uses_wgs_84 = is_geocentric or is_sphere or geographic.ellipsoid.name == "Hughes 1980"
    width = area.east - area.west + (360 if area.east < area.west else 0)
    digit_count = 1 if system.is_projected else 6
    fields = [str(code), str(DATUM_INDEXES.setdefault(geographic.datum.name, len(DATUM_INDEXES)))]
    for x_fraction, y_fraction in POSITIONS:
        longitude = round(math.remainder(area.west + x_fraction * width, 360), 2)
        latitude = round(area.south + y_fraction * (area.north - area.south), 2)
        position = (math.remainder(longitude - meridian_degrees, 360) / unit_degrees, latitude / unit_degrees)
        # Without a registered shift, geocentric datums, map spheres and the polar grids of NSIDC take the coordinates of WGS 84.
        shifted = shift.transform(*position) if shift else (longitude, latitude) if uses_wgs_84 else (math.inf, math.inf)
        fields += [str(longitude), str(latitude), *(f"{part:.{digit_count}f}" for part in projection.transform(*position, errcheck=True))]
        fields += [str(round(math.remainder(after - before, 360) * 1e5)) if math.isfinite(after) else "NaN"
                   for before, after in zip((longitude, latitude), shifted)]
    return " ".join(fields)


def main() -> None:
    with zipfile.ZipFile(sys.argv[1]) as jar:
        codes = sorted({int(code) for code in re.findall(r"^<(\d+)>", jar.read("proj4/nad/epsg").decode(), re.MULTILINE)})
    print(f"# Computed by record_reference_points.py with PROJ {pyproj.proj_version_str}, from IOGP's EPSG dataset, without datum grids.")
    print("# SRID, datum, and for three points: longitude and latitude on that datum, x and y, and the shift to WGS 84 in 1e-5 degrees.")
    for code in codes:
        try:
            line = format_line(code)
        except ProjError:
            continue
        if line:
            print(line)


main()
